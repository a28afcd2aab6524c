CREATE TABLE t (k int PRIMARY KEY);
PREPARE kept AS WITH gone AS (DELETE FROM t RETURNING k) SELECT array_agg(k ORDER BY k) FROM gone;
CREATE PROCEDURE keep_even(top int, INOUT commits int DEFAULT 0) LANGUAGE plpgsql AS $$
BEGIN
    FOR i IN top - 3..top LOOP
        INSERT INTO t VALUES (i);
        IF i % 2 = 0 THEN COMMIT; commits := commits + 1; ELSE ROLLBACK; END IF;
    END LOOP;
END $$;
CALL keep_even(4);
-- => 2
EXECUTE kept;
-- => {2,4}
-- What was committed stays when the rest fails.
DO $$ BEGIN INSERT INTO t VALUES (1); COMMIT; INSERT INTO t VALUES (2), (1); END $$;
-- => ERROR:  23505
EXECUTE kept;
-- => {1}

-- Loops go on with the rows of their first snapshots, in every frame.
CREATE TABLE source AS SELECT n * 10 AS n FROM generate_series(1, 12) n;
-- => SELECT 12
DO $$
DECLARE r record; total int := 0; two CURSOR FOR SELECT n FROM source WHERE n < 30 ORDER BY n;
BEGIN
    FOR c IN two LOOP INSERT INTO t VALUES (-c.n); COMMIT; END LOOP;
    FOR r IN SELECT n FROM source ORDER BY n LOOP
        DELETE FROM source;
        COMMIT;
        IF r.n > 100 THEN CALL keep_even(r.n, total); END IF;
    END LOOP;
    FOR r IN SELECT k FROM t WHERE k < 0 LOOP DO 'BEGIN ROLLBACK; END'; total := total + 1; END LOOP;
    INSERT INTO t VALUES (total);
END $$;
EXECUTE kept;
-- => {-20,-10,6,108,110,118,120}
DO $$ DECLARE n int; BEGIN FOR n IN INSERT INTO t VALUES (1) RETURNING k LOOP COMMIT; END LOOP; END $$;
-- => ERROR:  55000

-- Each transaction has its own settings, modes and deferred checks.
DO $$
BEGIN
    SET LOCAL app.step = 1;
    COMMIT;
    SET TRANSACTION ISOLATION LEVEL REPEATABLE READ;
    COMMIT AND CHAIN;
    ASSERT current_setting('transaction_isolation') = 'repeatable read' AND current_setting('app.step') = '';
    ROLLBACK;
    ASSERT current_setting('transaction_isolation') = 'read committed';
END $$;
CREATE TABLE child (k int REFERENCES t INITIALLY DEFERRED);
DO $$ BEGIN INSERT INTO child VALUES (1); COMMIT; INSERT INTO t VALUES (1); END $$;
-- => ERROR:  23503
DO $$ BEGIN RAISE 'x'; EXCEPTION WHEN OTHERS THEN INSERT INTO t VALUES (7); COMMIT; RAISE; END $$;
-- => ERROR:  P0001
EXECUTE kept;
-- => {7}

-- Nothing else may end its caller's transaction.
DO $$ BEGIN COMMIT; EXCEPTION WHEN no_data_found THEN NULL; END $$;
-- => ERROR:  2D000
DO $$ DECLARE n int; BEGIN CALL keep_even(4, n); EXCEPTION WHEN no_data_found THEN NULL; END $$;
-- => ERROR:  2D000
DO $$ BEGIN EXECUTE 'CALL keep_even(4)'; END $$;
-- => ERROR:  2D000
CREATE FUNCTION calling() RETURNS int LANGUAGE plpgsql AS $$ DECLARE n int; BEGIN CALL keep_even(4, n); RETURN n; END $$;
SELECT calling();
-- => ERROR:  2D000
CALL keep_even(calling());
-- => ERROR:  2D000
CREATE PROCEDURE commits() LANGUAGE plpgsql AS $$ BEGIN COMMIT; END $$;
CREATE PROCEDURE plain() LANGUAGE sql AS $$ CALL commits() $$;
CALL plain();
-- => ERROR:  2D000
BEGIN;
CALL commits();
-- => ERROR:  2D000
ROLLBACK;
ALTER PROCEDURE commits SECURITY DEFINER;
CALL commits();
-- => ERROR:  2D000
ALTER PROCEDURE commits SECURITY INVOKER SET search_path = public;
CALL commits();
-- => ERROR:  2D000
EXECUTE kept;
-- => NULL

-- Neither a SET clause nor a handler gives a transaction modes that it doesn't run in.
CREATE FUNCTION write_anyway() RETURNS void SET transaction_read_only = off LANGUAGE sql AS 'INSERT INTO t VALUES (99)';
BEGIN READ ONLY;
SELECT write_anyway();
-- => ERROR:  25001
ROLLBACK;
DO $$ BEGIN
    CREATE FUNCTION pretend() RETURNS int SET transaction_isolation = serializable LANGUAGE sql AS 'SELECT 1';
    PERFORM pretend();
END $$;
-- => ERROR:  25001
DO $$ BEGIN
    COMMIT;
    BEGIN SET TRANSACTION ISOLATION LEVEL SERIALIZABLE; PERFORM FROM t; RAISE 'undo';
    EXCEPTION WHEN raise_exception THEN NULL; END;
END $$;
-- => ERROR:  25001

-- A loop's cursor outlasts the transactions that its body ends, but not the loop.
CREATE TABLE pairs (debit int, credit int);
CREATE PROCEDURE match_legs(bad int) LANGUAGE plpgsql AS $$
DECLARE legs CURSOR FOR SELECT generate_series(1, 8) AS id; other int;
BEGIN
    FOR one IN legs LOOP
        FETCH legs INTO other;
        INSERT INTO pairs VALUES (one.id, other);
        IF other = bad THEN RAISE 'bad'; ELSIF other = 4 THEN ROLLBACK; ELSE COMMIT; END IF;
        IF other = -bad THEN RETURN; END IF;
    END LOOP;
END $$;
CALL match_legs(0);
SELECT string_agg(debit || '-' || credit, ' ' ORDER BY debit) FROM pairs;
-- => 1-2 5-6 7-8
CALL match_legs(6);
-- => ERROR:  P0001
FETCH legs;
-- => ERROR:  34000
DO $$ BEGIN CALL match_legs(-2); CALL match_legs(-4); END $$;
FETCH legs;
-- => ERROR:  34000
