//! Sends cascades by two roads into a plain table and a partitioned one, under triggers that log each
//! firing with the rows that it is shown.
//!
//! The partitions are ranges of `id`, so the order of the rows is the same however they are scanned.

use crate::episodes::Grammar;

pub const GRAMMAR: Grammar = Grammar {
    schema: SCHEMA,
    extra: "CREATE $g",
    statements: STATEMENTS,
    file: "",
    state: &STATE,
    least_logged: 10,
    gaps,
};

const SCHEMA: &str = "CREATE TABLE log (n serial PRIMARY KEY, note text);
    CREATE TABLE customer (id int PRIMARY KEY);
    CREATE TABLE account (id int PRIMARY KEY, customer int REFERENCES customer $k);
    CREATE TABLE plain (id int PRIMARY KEY, customer int REFERENCES customer $k,
        account int CONSTRAINT owner REFERENCES account $k);
    CREATE TABLE divided (id int PRIMARY KEY, customer int REFERENCES customer $k,
        account int CONSTRAINT owner REFERENCES account $k) PARTITION BY RANGE (id);
    CREATE TABLE low PARTITION OF divided FOR VALUES FROM (0) TO (5);
    CREATE TABLE high PARTITION OF divided FOR VALUES FROM (5) TO (99);
    CREATE INDEX ON account (customer, id);
    CREATE INDEX ON plain (customer, id); CREATE INDEX ON plain (account, id);
    CREATE INDEX ON divided (customer, id); CREATE INDEX ON divided (account, id);
    CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS 'DECLARE ids int[]; BEGIN
        IF TG_ARGV[0] = ''shown'' THEN ids := ARRAY(SELECT id FROM shown ORDER BY id); END IF;
        IF TG_ARGV[0] = ''defers'' THEN SET CONSTRAINTS ALL DEFERRED; END IF;
        INSERT INTO log (note) VALUES (concat_ws('' '', TG_NAME, TG_TABLE_NAME, TG_OP, OLD, NEW, ids));
        RETURN coalesce(NEW, OLD); END';
    CREATE PROCEDURE fill(k int) LANGUAGE sql AS '
        INSERT INTO customer SELECT generate_series(1, 4) ON CONFLICT DO NOTHING;
        INSERT INTO account SELECT n, (n + k) % 4 + 1 FROM generate_series(1, 4) n ON CONFLICT DO NOTHING;
        INSERT INTO plain SELECT n, n % 3 + 1, n * k % 4 + 1 FROM generate_series(1, 8) n ON CONFLICT DO NOTHING;
        INSERT INTO divided SELECT * FROM plain ORDER BY id ON CONFLICT DO NOTHING';
    CALL fill(1); SET CONSTRAINTS ALL IMMEDIATE";

const STATEMENTS: &[&str] = &[
    "CALL fill($n)",
    "CALL fill($n)",
    "DELETE FROM customer WHERE $w",
    "DELETE FROM customer WHERE $w",
    "DELETE FROM account WHERE $w",
    "UPDATE account SET id = id + 4 * $n WHERE $w",
    "UPDATE $t SET account = $n WHERE $w",
    "$c",
];

const STATE: [&str; 4] = [
    "WITH gone AS (DELETE FROM log RETURNING *) SELECT note FROM gone ORDER BY n",
    "TABLE account ORDER BY id",
    "TABLE plain ORDER BY id",
    "TABLE divided ORDER BY id",
];

fn gaps(letter: &str) -> &'static [&'static str] {
    match letter {
        "t" => &["plain", "divided"],
        "k" => &["ON DELETE $a ON UPDATE $a $d"],
        "a" => &["CASCADE", "CASCADE", "CASCADE", "CASCADE", "CASCADE", "NO ACTION"],
        "d" => &["DEFERRABLE", "INITIALLY DEFERRED"],
        "g" => &[
            "TRIGGER $i $h $e ON $t FOR EACH $l EXECUTE FUNCTION note()",
            "TRIGGER $i AFTER $e ON plain REFERENCING OLD TABLE AS shown FOR EACH $l EXECUTE FUNCTION note(shown)",
            "CONSTRAINT TRIGGER $i AFTER $e ON $t $d FOR EACH ROW EXECUTE FUNCTION note($m)",
        ],
        // The first comes before a foreign key's triggers.
        "i" => &["\"A#\"", "b#"],
        "h" => &["BEFORE", "AFTER"],
        "e" => &["DELETE", "DELETE", "UPDATE"],
        "l" => &["ROW", "STATEMENT"],
        "m" => &["", "defers"],
        "w" => &["id = $n", "id BETWEEN $n AND 4"],
        "c" => &[
            "BEGIN; SET CONSTRAINTS owner DEFERRED",
            "SET CONSTRAINTS owner IMMEDIATE",
            "SET CONSTRAINTS ALL IMMEDIATE",
            "COMMIT",
        ],
        _ => &["1", "2", "3", "4"],
    }
}
