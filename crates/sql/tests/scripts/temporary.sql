-- A temporary table hides a permanent one, unless the search path puts it last.
CREATE TABLE t (n int PRIMARY KEY);
INSERT INTO t VALUES (0);
-- => INSERT 0 1
SELECT pg_my_temp_schema();
-- => 0
SELECT * FROM pg_temp.t;
-- => ERROR:  42P01
DROP TABLE IF EXISTS pg_temp.t;
CREATE TEMP TABLE t (n serial PRIMARY KEY, note text UNIQUE);
CREATE TEMPORARY TABLE IF NOT EXISTS t ();
INSERT INTO t (note) VALUES ('a'), ('b');
-- => INSERT 0 2
INSERT INTO t (note) VALUES ('a');
-- => ERROR:  23505
SELECT * FROM t, public.t AS p, pg_temp.t AS q WHERE t.n = q.n ORDER BY 1;
-- => 1|a|0|1|a
-- => 2|b|0|2|b
SELECT relname, relkind, relpersistence FROM pg_class WHERE relnamespace = pg_my_temp_schema() ORDER BY 1;
-- => t|r|t
-- => t_n_seq|S|t
-- => t_note_key|i|t
-- => t_pkey|i|t
SELECT 't'::regclass, 'public.t'::regclass, current_schema(), cardinality(current_schemas(true));
-- => t|public.t|public|3
SELECT pg_get_indexdef('t_note_key'::regclass);
-- => CREATE UNIQUE INDEX t_note_key ON pg_temp.t USING btree (note)
SET search_path = public, pg_temp;
TABLE t;
-- => 0
DISCARD TEMP;
SET search_path = pg_temp, public;
CREATE TABLE by_path (n int);
SELECT relpersistence FROM pg_class WHERE relname = 'by_path';
-- => t
RESET search_path;

-- Other spellings, and what may refer to what.
SELECT 1 AS n INTO TEMP chosen;
-- => SELECT 1
CREATE LOCAL TEMP TABLE alike (LIKE t INCLUDING ALL);
CREATE TEMP TABLE public.wrong ();
-- => ERROR:  42P16
CREATE TEMP INDEX ON alike (n);
-- => ERROR:  42601
CREATE TABLE child (n int REFERENCES alike);
-- => ERROR:  42P16
CREATE TEMP TABLE child (n int REFERENCES t);
-- => ERROR:  42P16
CREATE TEMP TABLE child (n int REFERENCES alike);
INSERT INTO child VALUES (1);
-- => ERROR:  23503
ALTER TABLE chosen SET SCHEMA public;
-- => ERROR:  0A000
ALTER TABLE t SET SCHEMA pg_temp;
-- => ERROR:  0A000
ALTER TABLE chosen ADD m int DEFAULT 2;
CREATE INDEX CONCURRENTLY ON chosen (m);
CREATE VIEW v AS SELECT n FROM t WHERE EXISTS (SELECT FROM chosen);
CREATE VIEW public.w AS TABLE chosen;
-- => ERROR:  42P16
CREATE OR REPLACE TEMP VIEW w AS TABLE t;
CREATE TEMP SEQUENCE s;
SELECT relname, relpersistence FROM pg_class WHERE relname IN ('v', 'w', 's') ORDER BY 1;
-- => s|t
-- => v|t
-- => w|t
DROP TABLE t;
-- => ERROR:  2BP01

-- A read-only transaction may change them.
BEGIN READ ONLY;
UPDATE chosen SET n = nextval('s') + (SELECT count(*) FROM t) RETURNING *;
-- => 2|2
-- => UPDATE 1
INSERT INTO t SELECT n FROM chosen;
-- => ERROR:  25006
ROLLBACK;

-- They come and go with transactions and savepoints.
BEGIN;
DISCARD TEMP;
SELECT to_regclass('chosen');
-- => NULL
ROLLBACK;
TABLE chosen;
-- => 1|2
DISCARD TEMPORARY;
BEGIN;
SAVEPOINT s;
CREATE TEMP TABLE t (other text);
ROLLBACK TO s;
TABLE t;
-- => 0
CREATE TEMP TABLE brief ON COMMIT DROP AS SELECT 1 AS n;
-- => SELECT 1
CREATE VIEW of_brief AS TABLE brief;
DECLARE held CURSOR WITH HOLD FOR TABLE of_brief;
COMMIT;
FETCH held;
-- => 1
SELECT to_regclass('brief'), to_regclass('of_brief');
-- => NULL|NULL
CREATE TABLE permanent () ON COMMIT DROP;
-- => ERROR:  42P16
CREATE TEMP TABLE emptied (n int PRIMARY KEY, m int UNIQUE) ON COMMIT DELETE ROWS;
BEGIN;
INSERT INTO emptied VALUES (1, 1);
-- => INSERT 0 1
TABLE emptied;
-- => 1|1
COMMIT;
INSERT INTO emptied VALUES (1, 1);
-- => INSERT 0 1
SELECT count(*) FROM emptied WHERE m = 1;
-- => 0
BEGIN;
CREATE TEMP TABLE lasting (n int REFERENCES emptied);
COMMIT;
-- => ERROR:  0A000
CREATE FUNCTION staged(amount int) RETURNS bigint LANGUAGE plpgsql AS $$
BEGIN
  CREATE TEMP TABLE IF NOT EXISTS stage (n int) ON COMMIT DROP;
  INSERT INTO stage VALUES (amount);
  RETURN (SELECT sum(n) FROM stage);
END $$;
SELECT staged(1), staged(2);
-- => 1|3
SELECT staged(5);
-- => 5

-- A temporary function is called with its schema.
CREATE OR REPLACE FUNCTION pg_temp.attempt(OUT made t, OUT failure text) LANGUAGE plpgsql AS $$
BEGIN
  INSERT INTO t VALUES (1) RETURNING * INTO made;
EXCEPTION WHEN unique_violation THEN
  GET STACKED DIAGNOSTICS failure = PG_EXCEPTION_DETAIL;
END $$;
SELECT (attempt.made).*, attempt.failure FROM pg_temp.attempt();
-- => 1|NULL
SELECT (attempt.made).*, attempt.failure FROM pg_temp.attempt();
-- => NULL|Key (n)=(1) already exists.
SELECT attempt();
-- => ERROR:  42883
DROP FUNCTION IF EXISTS pg_temp.attempt();
CREATE DOMAIN pg_temp.positive AS int CHECK (VALUE > 0);
SELECT positive(1);
-- => ERROR:  42883
SELECT pg_temp.positive(1);
-- => 1
SELECT 0::positive;
-- => ERROR:  23514
DISCARD ALL;
SELECT 1::positive;
-- => ERROR:  42704
