//! Two ordinary roles use a partitioned ledger under random policies and triggers, through its parent,
//! its partitions, views, functions and prepared statements, while its partitions come and go.
//!
//! Which of two faults a statement meets first must not be a planner's choice. So a write that can fail
//! finds its rows by the primary key, and the log is compared without its order.

use crate::episodes::Grammar;

pub const GRAMMAR: Grammar = Grammar {
    schema: SCHEMA,
    extra: "CREATE POLICY p# ON $t $p; CREATE $g EXECUTE FUNCTION fired($m)",
    statements: &[
        "$u; $q",
        "$u; $x",
        "$u; $x",
        "$u; $x",
        "RESET ROLE; $x",
        "RESET ROLE; SET CONSTRAINTS ALL IMMEDIATE; $a",
        "$c",
    ],
    file: "2$n\t$d\t$n\t$n\n3$n\t$d\t$n\t$n\n",
    state: &[
        "RESET ROLE; WITH gone AS (DELETE FROM log RETURNING *) SELECT note FROM gone ORDER BY 1",
        "SELECT tableoid::regclass, * FROM ledger ORDER BY id, day",
        "TABLE early UNION ALL TABLE late UNION ALL TABLE rest ORDER BY 1, 2, 3, 4",
    ],
    least_logged: 2,
    gaps,
};

const SCHEMA: &str = "
    DO 'BEGIN CREATE ROLE compare_ann; CREATE ROLE compare_bob;
        EXCEPTION WHEN duplicate_object THEN END';
    SET app.payer = 1;
    CREATE TABLE log (note text);
    CREATE TABLE account (id int PRIMARY KEY, holder text);
    INSERT INTO account SELECT n, (ARRAY['compare_ann', 'compare_bob'])[n % 2 + 1]
        FROM generate_series(1, 5) n;
    CREATE TABLE ledger (id int, day int, payer int REFERENCES account $f,
        amount int CHECK (amount < 400), PRIMARY KEY (id, day)) PARTITION BY $b;
    CREATE TABLE rest PARTITION OF ledger DEFAULT;
    CREATE INDEX ON ledger $i;
    INSERT INTO ledger SELECT n, n * 5 % 8, n % 5 + 1, n % 4 FROM generate_series(1, 16) n;
    SET CONSTRAINTS ALL IMMEDIATE;
    CREATE FUNCTION fired() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN
        INSERT INTO log VALUES (concat_ws('' '', TG_NAME, TG_TABLE_NAME, TG_OP, OLD, NEW));
        IF TG_LEVEL = ''ROW'' AND TG_OP <> ''DELETE'' THEN
            NEW.amount := NEW.amount + TG_ARGV[0]::int;
            IF TG_OP = ''UPDATE'' THEN NEW.day := NEW.day + TG_ARGV[1]::int; END IF;
        END IF;
        RETURN coalesce(NEW, OLD); END';
    CREATE FUNCTION post(k int, d int) RETURNS bigint $s LANGUAGE plpgsql AS 'BEGIN
        UPDATE ledger SET day = d WHERE id = k;
        RETURN (SELECT count(*) FROM ledger WHERE day <= d); END';
    CREATE VIEW shown $v AS SELECT * FROM ledger;
    ALTER VIEW shown OWNER TO $o; ALTER FUNCTION post OWNER TO $o; ALTER TABLE $t OWNER TO $o;
    GRANT ALL ON SCHEMA compare_code TO public;
    GRANT ALL ON log, account, ledger, shown, early, late TO public;
    ALTER TABLE ledger ENABLE ROW LEVEL SECURITY; ALTER TABLE $t ENABLE ROW LEVEL SECURITY;
    CREATE POLICY base ON ledger USING ($k);
    PREPARE total AS SELECT count(*), sum(amount) FROM ledger WHERE $w;
    PREPARE credit AS UPDATE ledger SET amount = amount + 1 WHERE id = $n";

fn gaps(letter: &str) -> &'static [&'static str] {
    match letter {
        "t" => &["ledger", "ledger", "ledger", "ledger", "ledger", "early", "late", "rest"],
        "o" => &["compare_ann", "compare_bob"],
        "u" => &["SET ROLE $o", "SET ROLE $o; SET app.payer = $n"],
        "b" => &[
            "RANGE (day); CREATE TABLE early PARTITION OF ledger FOR VALUES FROM (MINVALUE) TO (3);
                CREATE TABLE late PARTITION OF ledger FOR VALUES FROM (4) TO (7)",
            "LIST (day); CREATE TABLE early PARTITION OF ledger FOR VALUES IN (0, 2, 5);
                CREATE TABLE late PARTITION OF ledger FOR VALUES IN (6, 4, 1)",
        ],
        "i" => &["(payer, day DESC)", "(day, amount)", "((amount * 2)) WHERE payer < 4"],
        "f" => &["", "ON DELETE CASCADE ON UPDATE CASCADE", "ON DELETE SET NULL", "INITIALLY DEFERRED"],
        "s" => &["", "SECURITY DEFINER"],
        "v" => &["", "WITH (security_invoker)"],
        "p" => &[
            "TO $o USING ($k)",
            "USING ($k) WITH CHECK ($k)",
            "$l FOR SELECT USING ($k)",
            "$l FOR INSERT WITH CHECK ($k)",
            "$l FOR UPDATE TO $o USING ($k) WITH CHECK ($k)",
            "$l FOR DELETE USING ($k)",
        ],
        "l" => &["", "AS RESTRICTIVE"],
        "k" => &[
            "true",
            "day <> $d",
            "day >= $n - 2",
            "amount < $n + 2",
            "payer >= current_setting('app.payer')::int",
            "payer IN (SELECT id FROM account WHERE holder = current_user OR id = $n)",
            "NOT EXISTS (SELECT FROM account a WHERE a.id = payer AND a.id = $n)",
        ],
        "g" => &[
            "TRIGGER t# BEFORE $e ON $t FOR EACH ROW",
            "TRIGGER t# AFTER $e ON $t FOR EACH ROW",
            "TRIGGER t# AFTER $e ON $t",
            "CONSTRAINT TRIGGER t# AFTER $e ON $t INITIALLY DEFERRED FOR EACH ROW",
        ],
        "e" => &["INSERT", "UPDATE", "UPDATE OF day OR DELETE", "INSERT OR UPDATE OR DELETE"],
        "m" => &["0, 0", "0, 0", "1, 0", "0, 1"],
        "w" => &[
            "true", "day = $d", "day > $d", "day BETWEEN $d AND $d", "day IN ($d, $d)", "payer = $n",
            "id < $n + 6", "amount * 2 = 4 AND payer = 2", "day <= (SELECT $d)", "$w AND $w", "($w OR $w)",
        ],
        "q" => &[
            "SELECT * FROM $t WHERE $w ORDER BY $y LIMIT $n + 2",
            "SELECT * FROM $t WHERE $w ORDER BY $y FOR UPDATE",
            "SELECT * FROM shown WHERE $w ORDER BY $y",
            "SELECT min(day), max(id), count(*) FROM $t WHERE $w",
            "SELECT a.id, count(l.id) FROM account a LEFT JOIN $t l ON l.day = a.id GROUP BY 1 ORDER BY 1",
            "SELECT id FROM account a WHERE EXISTS (SELECT FROM $t WHERE payer = a.id AND $w) ORDER BY 1",
            "COPY (SELECT * FROM $t ORDER BY $y) TO STDOUT",
            "EXECUTE total",
        ],
        "y" => &["id, day", "id DESC, day DESC", "payer, day DESC, id", "day DESC, amount DESC, id DESC"],
        "x" => &[
            "INSERT INTO ledger VALUES ($n + 16, $d, $n, $n) $r",
            "INSERT INTO ledger SELECT n * $n, n % 8, $n, $n FROM generate_series(100, 140) n",
            "INSERT INTO ledger AS l SELECT n, n * 5 % 8, $n, $n FROM generate_series($n, 5) n ON CONFLICT $h $r",
            "UPDATE $t SET $z WHERE id = $n + $n $r",
            "UPDATE $t SET $z WHERE id = $n + $n $r",
            "UPDATE $t SET amount = $n",
            "UPDATE $t l SET $z FROM account a WHERE a.id = l.id AND a.id = $n",
            "DELETE FROM $t WHERE id > 12 AND $w",
            "WITH gone AS (DELETE FROM $t WHERE id = $n RETURNING *)
                INSERT INTO ledger SELECT id, $d, payer, amount FROM gone",
            "COPY ledger (id, day, payer, amount) FROM STDIN",
            "UPDATE account SET id = id + 5 WHERE id = $n + $n",
            "DELETE FROM account WHERE id = $n + 4",
            "SELECT post($n, $d)",
            "EXECUTE credit", "INSERT INTO early VALUES ($n + 16, 2, $n, $n) $r",
        ],
        "h" => &["DO NOTHING", "(id, day) DO NOTHING", "(id, day) DO UPDATE SET amount = l.amount + excluded.amount", "(id, day) DO UPDATE SET payer = $n"],
        "z" => &["amount = amount + $n", "day = $d", "day = day + 1, payer = $n + 1", "payer = $n"],
        "r" => &["", "RETURNING 1", "RETURNING tableoid::regclass, *"],
        "a" => &[
            "ALTER TABLE ledger DETACH PARTITION rest",
            "ALTER TABLE ledger ATTACH PARTITION rest DEFAULT",
            "ALTER TABLE ledger DETACH PARTITION rest; ALTER TABLE ledger ATTACH PARTITION rest DEFAULT",
            "CREATE TABLE spare (LIKE ledger INCLUDING CONSTRAINTS);
                WITH gone AS (DELETE FROM rest WHERE day = 7 RETURNING *) INSERT INTO spare TABLE gone;
                ALTER TABLE ledger ATTACH PARTITION spare FOR VALUES $j",
            "CREATE TABLE spare PARTITION OF ledger FOR VALUES $j",
            "DROP TABLE spare",
            "TRUNCATE late",
            "ANALYZE ledger",
            "ALTER TABLE $t FORCE ROW LEVEL SECURITY",
            "ALTER POLICY base ON ledger USING ($k)",
            "ALTER TABLE $t DISABLE TRIGGER t0",
            "ALTER TABLE $t ENABLE TRIGGER USER",
            "CREATE INDEX ON $t $i",
        ],
        "c" => &["BEGIN", "BEGIN; SAVEPOINT s", "ROLLBACK TO s", "SET CONSTRAINTS ALL IMMEDIATE", "COMMIT", "COMMIT"],
        "j" => &["IN (7)", "FROM (7) TO (8)"],
        "d" => &["0", "1", "2", "3", "4", "5", "6", "7"],
        _ => &["1", "2", "3", "4", "5"],
    }
}
