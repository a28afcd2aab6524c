-- A trigger that undoes a cascade is noticed in a row of its own transaction.
CREATE TABLE parent (id int PRIMARY KEY);
INSERT INTO parent VALUES (1);
-- => INSERT 0 1
CREATE TABLE child (link int REFERENCES parent ON UPDATE CASCADE ON DELETE SET NULL, n int);
CREATE FUNCTION keep() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RETURN CASE WHEN NEW.n = 0 THEN OLD ELSE NEW END; END $$;
CREATE TRIGGER keep BEFORE UPDATE ON child FOR EACH ROW EXECUTE FUNCTION keep();
DO $$ BEGIN INSERT INTO child VALUES (1, 0); UPDATE parent SET id = 2; END $$;
-- => ERROR:  23503
DO $$ BEGIN INSERT INTO child VALUES (1, 0); DELETE FROM parent; END $$;
-- => ERROR:  23503
DO $$ BEGIN INSERT INTO child VALUES (1, 1); UPDATE child SET n = 2; UPDATE parent SET id = 2; END $$;
SELECT * FROM child;
-- => 2|2
-- The argument of pg_typeof is computed.
CREATE SEQUENCE s;
SELECT pg_typeof(nextval('s')), pg_typeof((SELECT nextval('s')::int)), pg_typeof('a'), pg_typeof(NULL);
-- => bigint|integer|unknown|unknown
SELECT nextval('s');
-- => 3
SELECT pg_typeof(1 / (id - 2)) FROM parent;
-- => ERROR:  22012
SELECT pg_typeof(sum(id) + 1), pg_typeof(ROW(1, 2)) FROM parent;
-- => bigint|record
-- A row's columns are computed before it is locked.
CREATE TABLE t (k int PRIMARY KEY, n int);
INSERT INTO t SELECT k, 0 FROM generate_series(1, 5) k;
-- => INSERT 0 5
CREATE FUNCTION bump(at int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN UPDATE t SET n = n + 1 WHERE k = at; RETURN at; END $$;
SELECT k, bump(k + 1) FROM t ORDER BY k FOR UPDATE;
-- => 1|2
SELECT k, bump(k) FROM t WHERE k = 1 FOR UPDATE;
SELECT k, bump(1) FROM t ORDER BY k LIMIT 2 FOR SHARE;
-- => 2|1
-- => 3|1
SELECT * FROM (SELECT k, bump(k + 1) FROM t ORDER BY k) bumped FOR UPDATE;
-- => 1|2
SELECT * FROM (SELECT k, bump(k + 1) FROM t ORDER BY k LIMIT 3) bumped FOR UPDATE;
-- => 1|2
SELECT k FROM (SELECT k, bump(k + 2) FROM t ORDER BY k FOR UPDATE) bumped;
-- => 1
-- => 2
SELECT * FROM t ORDER BY k;
-- => 1|4
-- => 2|3
-- => 3|4
-- => 4|4
-- => 5|4
-- READ ONLY ends with the block with handlers that set it, however that is left.
CREATE FUNCTION leave(how int) RETURNS text LANGUAGE plpgsql AS $$
BEGIN
    <<guarded>> BEGIN
        SET TRANSACTION READ ONLY;
        BEGIN
            IF how = 1 THEN RETURN current_setting('transaction_read_only'); END IF;
            EXIT guarded WHEN how = 2;
        EXCEPTION WHEN division_by_zero THEN NULL;
        END;
        ASSERT current_setting('transaction_read_only') = 'on';
    EXCEPTION WHEN division_by_zero THEN NULL;
    END;
    RETURN current_setting('transaction_read_only');
END $$;
SELECT leave(how), current_setting('transaction_read_only') FROM generate_series(1, 3) how;
-- => on|off
-- => off|off
-- => off|off

-- An expression that calls an immutable function with constants does so only once.
CREATE SEQUENCE probes;
CREATE FUNCTION probed(int) RETURNS bool LANGUAGE plpgsql IMMUTABLE AS $$ BEGIN RETURN nextval('probes') > 0; END $$;
CREATE FUNCTION prober(n int) RETURNS bool LANGUAGE plpgsql AS $$ BEGIN IF probed(1) THEN RETURN probed(n); END IF; END $$;
SELECT prober(1), currval('probes');
-- => t|2
SELECT prober(1), currval('probes');
-- => t|3
-- A pool's next client gets none of those results.
DISCARD PLANS;
SELECT prober(1), currval('probes');
-- => t|5
DISCARD ALL;
SELECT prober(1), currval('probes');
-- => t|7
-- A populated row obeys the domain that it is of.
CREATE TYPE pair AS (a int, b int);
CREATE DOMAIN rising AS pair CHECK ((VALUE).a < (VALUE).b);
SELECT json_populate_record(NULL::rising, '{"a": 1, "b": 2}');
-- => (1,2)
SELECT jsonb_populate_record(NULL::rising, '{"a": 2, "b": 1}');
-- => ERROR:  23514
SELECT * FROM json_populate_record(NULL::rising, '{"a": 1, "b": 2}');
-- => 1|2
SELECT * FROM json_populate_record(ROW(1, 2)::rising, '{"a": 3}');
-- => ERROR:  23514
-- COPY counts a view's rows whatever its trigger returns.
CREATE VIEW sink AS SELECT 1 AS n;
CREATE FUNCTION swallow() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RETURN NULL; END $$;
CREATE TRIGGER swallow INSTEAD OF INSERT ON sink FOR EACH ROW EXECUTE FUNCTION swallow();
COPY sink FROM STDIN;
1
\.
-- => COPY 1
SELECT c, chr(c) ~ '[[:cntrl:]]', chr(c) ~ '[^[:cntrl:][:alpha:]]' FROM unnest(ARRAY[31, 32, 127, 159, 160]) c;
-- => 31|t|f
-- => 32|f|t
-- => 127|t|f
-- => 159|t|f
-- => 160|f|t
