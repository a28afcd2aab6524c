//! Makes random functions and triggers, and compares what statements then do. Each of them writes
//! to a log what it has seen, and notifies of it, so the order in which they run is compared too.
//!
//! That order must not be a planner's choice. So every write finds its rows by a range of one index,
//! and PostgreSQL is told to use it. Nor does a body update a child whose parent is missing for the
//! moment: PostgreSQL then checks an unchanged key, and fails, if the transaction has written that row.

use crate::episodes::Grammar;

pub const GRAMMAR: Grammar = Grammar {
    schema: SCHEMA,
    extra: TRIGGER,
    statements: STATEMENTS,
    file: "1$n\t$n\t$n\n2$n\t$n\t$n\n",
    state: &STATE,
    least_logged: 20,
    gaps,
};

const SCHEMA: &str = "CREATE TABLE log (n serial PRIMARY KEY, note text); CREATE SEQUENCE fuel;
    CREATE TABLE parent (id int PRIMARY KEY, link int, v int CHECK (v < 400));
    CREATE TABLE child (id int PRIMARY KEY, v int,
        link int CONSTRAINT link REFERENCES parent ON DELETE $a ON UPDATE $a $d);
    CREATE INDEX ON child (link, id);
    INSERT INTO parent SELECT n, n, n FROM generate_series(1, 5) n;
    INSERT INTO child SELECT n, n, n / 2 + 1 FROM generate_series(1, 6) n;
    CREATE FUNCTION total() RETURNS int $o LANGUAGE plpgsql AS
        'BEGIN RETURN (SELECT sum(v) FROM parent) + (SELECT sum(v) FROM child); END';
    CREATE FUNCTION note(what text) RETURNS int LANGUAGE sql AS
        'SELECT pg_notify(''compare_code'', what);
        INSERT INTO log (note) VALUES (concat(what, '' at '', total())) RETURNING 1';
    CREATE FUNCTION pay(k int, amount int DEFAULT 1) RETURNS int LANGUAGE plpgsql AS
        'BEGIN PERFORM note(''pay'' || k); $b RETURN amount; END';
    CREATE FUNCTION several(VARIADIC ks int[]) RETURNS TABLE (k int, was int) LANGUAGE plpgsql AS
        'BEGIN FOREACH k IN ARRAY ks LOOP was := total(); $b RETURN NEXT; END LOOP; END';
    CREATE PROCEDURE settle(INOUT k int) LANGUAGE plpgsql AS 'BEGIN $b $b k := total(); END';
    CREATE DOMAIN cents AS numeric(9, 2);
    CREATE FUNCTION kind(it cents) RETURNS text RETURN 'cents ' || it;
    CREATE FUNCTION kind(it numeric) RETURNS text RETURN 'numeric ' || it;
    CREATE FUNCTION half(it anyelement) RETURNS anyelement LANGUAGE plpgsql AS
        'BEGIN RETURN it * 0.5; END';
    CREATE FUNCTION item(INOUT due cents, OUT id int) LANGUAGE sql AS 'SELECT due, 1';
    CREATE VIEW shown AS SELECT id, link, v + 1 AS v FROM parent;
    CREATE FUNCTION instead() RETURNS trigger LANGUAGE plpgsql AS '$f';
    CREATE TRIGGER instead INSTEAD OF INSERT OR UPDATE OR DELETE ON shown
        FOR EACH ROW EXECUTE FUNCTION instead()";

/// `#` is its number.
const TRIGGER: &str = "CREATE FUNCTION f#() RETURNS trigger LANGUAGE plpgsql AS '$f';
    CREATE $g EXECUTE FUNCTION f#()";

/// A sequence ends every chain of triggers, since no exception block can undo its draws.
const TRIGGER_BODY: &str = "DECLARE k int := coalesce(NEW.id, OLD.id, $n); BEGIN
    PERFORM note(concat_ws('' '', TG_NAME, TG_OP, OLD, NEW));
    IF nextval(''fuel'') < 12 THEN $b END IF;
    IF TG_LEVEL = ''ROW'' AND TG_OP <> ''DELETE'' THEN $m END IF;
    IF k = $n AND $n < 3 THEN RETURN NULL; END IF;
    RETURN coalesce(NEW, OLD); END";

const STATEMENTS: &[&str] = &[
    "INSERT INTO $t (id, link, v) VALUES ($n + 4, $n, $v), ($n + 9, $n, $n) $r",
    "INSERT INTO $t AS t (id, link, v) VALUES ($n, $n, $n) ON CONFLICT (id) DO UPDATE SET v = t.v + $v $r",
    "INSERT INTO $t (id, link, v) SELECT n, 1, n FROM generate_series($n, 7) n ON CONFLICT DO NOTHING",
    "UPDATE $t SET $s WHERE $w $r",
    "UPDATE $t SET $s WHERE $w $r",
    "UPDATE $t SET v = $v WHERE $w $r",
    "DELETE FROM $t WHERE $w $r",
    "UPDATE shown SET $s WHERE $w $r",
    "INSERT INTO shown VALUES ($n, $n, $v) $r",
    "WITH gone AS (DELETE FROM $t WHERE $w RETURNING *) INSERT INTO $t (id, link, v) SELECT id + 7, 1, v FROM gone",
    "WITH first AS (UPDATE parent SET $s WHERE $w) UPDATE child SET $s WHERE $w",
    "COPY $t FROM STDIN",
    "SELECT total(), pay($n), total(), pay(amount => $v, k => $n)",
    "SELECT * FROM several($n, $n) WITH ORDINALITY s, LATERAL pay(s.k)",
    "SELECT several(VARIADIC ARRAY[$v])",
    "CALL settle($n)",
    "SELECT kind($k), kind($k)",
    "DO 'DECLARE k int; BEGIN $q END'",
    "DO 'DECLARE k int := $n; BEGIN $b END'",
    "$c",
    "$c",
    "$c",
];

const STATE: [&str; 4] = [
    "WITH gone AS (DELETE FROM log RETURNING *) SELECT note FROM gone ORDER BY n",
    "TABLE parent ORDER BY id",
    "TABLE child ORDER BY id",
    "SELECT setval('fuel', 1)",
];

fn gaps(letter: &str) -> &'static [&'static str] {
    match letter {
        "t" => &["parent", "child"],
        "a" => &["CASCADE", "CASCADE", "CASCADE", "SET NULL", "NO ACTION", "RESTRICT"],
        "d" => &["", "DEFERRABLE", "INITIALLY DEFERRED"],
        "o" => &["STABLE", "VOLATILE"],
        "f" => &[TRIGGER_BODY],
        "g" => &[
            "TRIGGER $i BEFORE $e ON $t FOR EACH ROW",
            "TRIGGER $i AFTER $e ON $t FOR EACH ROW",
            "TRIGGER $i $h UPDATE ON $t FOR EACH ROW WHEN (NEW.v > OLD.v OR OLD.id = $n)",
            "TRIGGER $i $h $e OR TRUNCATE ON $t",
            "CONSTRAINT TRIGGER $i AFTER $e ON $t $d FOR EACH ROW",
        ],
        // The first comes before a foreign key's triggers.
        "i" => &["\"A#\"", "b#", "c#"],
        "h" => &["BEFORE", "AFTER"],
        "e" => &[
            "INSERT",
            "UPDATE",
            "DELETE",
            "UPDATE OF link OR DELETE",
            "INSERT OR UPDATE OR DELETE",
        ],
        "m" => &["NULL;", "NULL;", "NEW.v := NEW.v + 1;", "NEW.link := $n;"],
        // A step of a body, in which `k` is a key.
        "b" => &[
            "NULL;",
            "NULL;",
            "NULL;",
            "$x",
            "BEGIN $x EXCEPTION WHEN OTHERS THEN PERFORM note(SQLSTATE); END;",
            "BEGIN $x $x RAISE ''undone''; EXCEPTION WHEN raise_exception THEN NULL; END;",
        ],
        "x" => &[
            "UPDATE $t SET v = v + 1 WHERE id = k AND $p;",
            "UPDATE $t SET $s WHERE id = k + $n - 2 AND $p;",
            "DELETE FROM $t WHERE id = k + $n - 1;",
            "INSERT INTO $t (id, link, v) VALUES (k + $n, $n, $n) ON CONFLICT DO NOTHING;",
            "INSERT INTO parent VALUES ($n, 1, 1) ON CONFLICT DO NOTHING;",
        ],
        // A value that may or may not have kept its domain.
        "k" => &[
            "$n.005::cents",
            "1.995::cents",
            "0.$n::cents",
            "0.$n$n$n",
            "half($k)",
            "(item($k)).due",
            "(SELECT $k UNION SELECT $k ORDER BY 1 LIMIT 1)",
            "(SELECT unnest(array_prepend('0.$n$n$n', ARRAY[$k])) LIMIT 1)",
            "(SELECT (coalesce(nullif(x, x), '{0.$n$n$n}'))[1] FROM (VALUES (ARRAY[$k])) v (x))",
            "(coalesce(NULL::int[], ARRAY[$k]))[1]",
            "(SELECT lag(x, 1, '0.$n$n$n') OVER () FROM (VALUES ($k)) v (x))",
        ],
        // A step that needs only some of its query's rows.
        "q" => &[
            "SELECT note(n::text) INTO k FROM generate_series(1, $n) n;",
            "EXECUTE ''SELECT note(n::text) FROM generate_series(1, $n) n'' INTO k;",
            "FOR k IN SELECT n * note(n::text) FROM generate_series(1, 12) n LOOP EXIT WHEN k = $n; END LOOP;",
        ],
        "p" => &["(link IS NULL OR link IN (SELECT id FROM parent))"],
        "s" => &["v = v + $n", "v = v + $n", "link = $n", "id = id + 8"],
        "w" => &["id = $n", "id BETWEEN $n AND $n + 3"],
        "v" => &["$n", "total() % 9", "note('value')", "pay($n)"],
        "r" => &["", "RETURNING *", "RETURNING id, $v"],
        "c" => &[
            "BEGIN",
            "BEGIN; SAVEPOINT s",
            "BEGIN; SET CONSTRAINTS ALL DEFERRED",
            "SET CONSTRAINTS ALL IMMEDIATE",
            "ROLLBACK TO s",
            "ROLLBACK; BEGIN; TRUNCATE parent CASCADE; SELECT note FROM log ORDER BY n; ROLLBACK",
            "COMMIT",
            "COMMIT",
        ],
        _ => &["1", "2", "3", "4", "5"],
    }
}
