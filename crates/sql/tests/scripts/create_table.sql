CREATE TABLE t (
    id bigserial PRIMARY KEY,
    code char(3) DEFAULT 'ab' NOT NULL,
    amount numeric(6, 2) NULL DEFAULT 1.005 + 1,
    "Mixed Case" text DEFAULT 'it''''s \' COLLATE "C",
    at timestamptz DEFAULT '2020-01-01 00:00+00'::timestamptz NOT NULL,
    tags int[] DEFAULT ARRAY[1, 2],
    twice numeric GENERATED ALWAYS AS (amount * 2) STORED,
    negative int DEFAULT -1 CHECK (negative < 0)
) WITH (fillfactor = 90);
INSERT INTO t DEFAULT VALUES RETURNING *;
-- => 1|ab |2.01|it''s \|2020-01-01 00:00:00+00|{1,2}|4.02|-1
-- => INSERT 0 1
UPDATE t SET amount = 5 RETURNING twice;
-- => 10.00
-- => UPDATE 1
UPDATE t SET twice = 1;
-- => ERROR:  428C9
CREATE TABLE t (k int);
-- => ERROR:  42P07
CREATE TABLE IF NOT EXISTS t (k int);
CREATE TABLE t_pkey (k int);
-- => ERROR:  42P07
CREATE TABLE t_id_seq (k int);
-- => ERROR:  42P07
CREATE TABLE empty ();
SELECT count(*) FROM empty;
-- => 0
CREATE TABLE bad (k int, k text);
-- => ERROR:  42701
CREATE TABLE bad (k nosuchtype);
-- => ERROR:  42704
CREATE TABLE bad (k int PRIMARY KEY, v int PRIMARY KEY);
-- => ERROR:  42P16
CREATE TABLE bad (k int, PRIMARY KEY (v));
-- => ERROR:  42703
CREATE TABLE bad (k int, UNIQUE (k, k));
-- => ERROR:  42701
CREATE TABLE bad (k int NOT NULL NULL);
-- => ERROR:  42601
CREATE TABLE bad (k serial DEFAULT 1);
-- => ERROR:  42601
CREATE TABLE bad (k int DEFAULT 'x');
-- => ERROR:  22P02
CREATE TABLE bad (k int DEFAULT now());
-- => ERROR:  42804
CREATE TABLE bad (k int, v int DEFAULT k);
-- => ERROR:  0A000
CREATE TABLE bad (k int CHECK (k));
-- => ERROR:  42804
CREATE TABLE bad (k int CHECK (v > 0));
-- => ERROR:  42703
CREATE TABLE bad (k json PRIMARY KEY);
-- => ERROR:  42704
CREATE TABLE bad (ctid int);
-- => ERROR:  42701
CREATE TABLE bad (select int);
-- => ERROR:  42601
CREATE TABLE bad (k text GENERATED ALWAYS AS IDENTITY);
-- => ERROR:  22023
CREATE TABLE bad (k float8 GENERATED ALWAYS AS (random()) STORED);
-- => ERROR:  42P17
CREATE TABLE bad (a int GENERATED ALWAYS AS (1) STORED, b int GENERATED ALWAYS AS (a) STORED);
-- => ERROR:  42P17
CREATE TABLE nowhere.bad (k int);
-- => ERROR:  3F000
CREATE TABLE pg_catalog.bad (k int);
-- => ERROR:  42501
-- From a query.
CREATE TABLE copied (n) AS SELECT id, code FROM t;
-- => SELECT 1
SELECT n, code FROM copied;
-- => 1|ab
CREATE TABLE shell AS SELECT * FROM t WITH NO DATA;
SELECT count(*) FROM shell;
-- => 0
CREATE TABLE bad AS SELECT 1 AS a, 2 AS a;
-- => ERROR:  42701
-- A table without a key keeps equal rows apart.
CREATE TABLE heap (v int);
INSERT INTO heap VALUES (1), (1), (NULL);
-- => INSERT 0 3
UPDATE heap SET v = v + 1;
-- => UPDATE 3
SELECT * FROM heap ORDER BY v;
-- => 2
-- => 2
-- => NULL
TRUNCATE heap, copied;
SELECT count(*) FROM heap;
-- => 0
TRUNCATE t RESTART IDENTITY;
INSERT INTO t DEFAULT VALUES RETURNING id;
-- => 1
-- => INSERT 0 1
COMMENT ON TABLE t IS 'a table';
COMMENT ON COLUMN t.code IS NULL;
COMMENT ON COLUMN t.missing IS 'x';
-- => ERROR:  42703
COMMENT ON VIEW t IS 'x';
-- => ERROR:  42809
DROP VIEW t;
-- => ERROR:  42809
DROP TABLE t, missing;
-- => ERROR:  42P01
DROP TABLE IF EXISTS t, missing, heap;
SELECT nextval('t_id_seq');
-- => ERROR:  42P01
DROP TABLE pg_class;
-- => ERROR:  42501

-- Copies of a table's shape and of its rows.
CREATE TABLE model (id int GENERATED ALWAYS AS IDENTITY (START 5) PRIMARY KEY, gone int, code text NOT NULL DEFAULT 'x' CHECK (code <> ''), twice int GENERATED ALWAYS AS (id * 2) STORED);
ALTER TABLE model DROP gone;
CREATE UNIQUE INDEX ON model (lower(code)) WHERE id > 0;
CREATE TABLE bare (LIKE model, extra int);
INSERT INTO bare VALUES (1, '', 1, 1), (1, '', 1, 1) RETURNING *;
-- => 1||1|1
-- => 1||1|1
-- => INSERT 0 2
INSERT INTO bare DEFAULT VALUES;
-- => ERROR:  23502
CREATE TABLE whole (extra int, LIKE model INCLUDING ALL);
INSERT INTO whole DEFAULT VALUES RETURNING *;
-- => NULL|5|x|10
-- => INSERT 0 1
INSERT INTO whole (code) VALUES ('X');
-- => ERROR:  23505
INSERT INTO whole (code) VALUES ('');
-- => ERROR:  23514
SELECT indexname FROM pg_indexes WHERE tablename = 'whole' ORDER BY 1;
-- => whole_lower_idx
-- => whole_pkey
CREATE TABLE twice (code text, LIKE model);
-- => ERROR:  42701
SELECT id, code INTO "Picked" FROM whole;
-- => SELECT 1
TABLE "Picked";
-- => 5|x
ALTER TABLE whole ALTER missing SET STATISTICS 10;
-- => ERROR:  42703
ALTER TABLE whole ADD UNIQUE USING INDEX whole_pkey;
-- => ERROR:  55000

-- Words that other dialects reserve.
CREATE TABLE settings (top int, interval interval, trim int, replace int, format interval day);
INSERT INTO settings VALUES (1, '2 days', 3, 4);
-- => INSERT 0 1
UPDATE settings SET replace = top + trim, interval = interval + interval '1 day';
-- => UPDATE 1
SELECT top, interval, replace FROM settings format WHERE interval > '1 hour'::interval ORDER BY interval;
-- => 1|3 days|4

-- A constraint with two faults.
CREATE TABLE named (k int PRIMARY KEY, v int CONSTRAINT x UNIQUE);
ALTER TABLE named ADD CONSTRAINT x UNIQUE (missing);
-- => ERROR:  42703
ALTER TABLE named ADD CONSTRAINT x CHECK (missing > 0);
-- => ERROR:  42703
ALTER TABLE named ADD CONSTRAINT x PRIMARY KEY (v);
-- => ERROR:  42P16
ALTER TABLE named ADD CONSTRAINT x UNIQUE (k);
-- => ERROR:  42P07

-- A generated column may hold a date as text, though that cast may not be written out.
CREATE TABLE shown_day (day date, shown text GENERATED ALWAYS AS (day) STORED);
INSERT INTO shown_day VALUES ('2030-01-02') RETURNING shown;
-- => 2030-01-02
-- => INSERT 0 1
UPDATE shown_day SET day = day + 1 RETURNING *;
-- => 2030-01-03|2030-01-03
-- => UPDATE 1
ALTER TABLE shown_day ADD written text GENERATED ALWAYS AS (day::text) STORED;
-- => ERROR:  42P17
