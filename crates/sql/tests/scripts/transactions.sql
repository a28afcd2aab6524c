CREATE TABLE t (k int PRIMARY KEY);
-- Outside a block.
COMMIT;
-- => WARNING:  25P01
ROLLBACK;
-- => WARNING:  25P01
SAVEPOINT a;
-- => ERROR:  25P01
RELEASE a;
-- => ERROR:  25P01
ROLLBACK TO a;
-- => ERROR:  25P01
LOCK t;
-- => ERROR:  25P01
COMMIT AND CHAIN;
-- => ERROR:  25P01
-- A failed block takes nothing but its end.
BEGIN;
BEGIN;
-- => WARNING:  25001
INSERT INTO t VALUES (1);
-- => INSERT 0 1
INSERT INTO t VALUES (1);
-- => ERROR:  23505
SELECT 1;
-- => ERROR:  25P02
SAVEPOINT a;
-- => ERROR:  25P02
COMMIT;
-- => ROLLBACK
SELECT count(*) FROM t;
-- => 0
-- Savepoints nest, shadow each other, and survive a rollback to them.
START TRANSACTION;
INSERT INTO t VALUES (1);
-- => INSERT 0 1
SAVEPOINT a;
INSERT INTO t VALUES (2);
-- => INSERT 0 1
SAVEPOINT b;
INSERT INTO t VALUES (3);
-- => INSERT 0 1
SAVEPOINT a;
INSERT INTO t VALUES (4), (1);
-- => ERROR:  23505
RELEASE a;
-- => ERROR:  25P02
ROLLBACK TO SAVEPOINT a;
RELEASE SAVEPOINT a;
SELECT * FROM t ORDER BY k;
-- => 1
-- => 2
-- => 3
ROLLBACK TO a;
ROLLBACK TO b;
-- => ERROR:  3B001
ROLLBACK TO a;
INSERT INTO t VALUES (5);
-- => INSERT 0 1
END;
-- => COMMIT
SELECT * FROM t ORDER BY k;
-- => 1
-- => 5
-- DDL rolls back, to a savepoint too.
BEGIN;
ALTER TABLE t ADD a int DEFAULT 1;
SAVEPOINT s;
ALTER TABLE t ADD b int DEFAULT 2;
TRUNCATE t;
CREATE TABLE u (k int);
CREATE SCHEMA s;
DROP TABLE t;
ROLLBACK TO s;
SELECT * FROM t ORDER BY k;
-- => 1|1
-- => 5|1
CREATE TABLE u (v text);
CREATE SCHEMA s;
ABORT;
-- => ROLLBACK
SELECT * FROM t ORDER BY k;
-- => 1
-- => 5
SELECT * FROM u;
-- => ERROR:  42P01
-- Modes.
BEGIN ISOLATION LEVEL SERIALIZABLE, READ ONLY;
SHOW transaction_isolation;
-- => serializable
COMMIT AND CHAIN;
SHOW transaction_read_only;
-- => on
SELECT count(*) FROM t;
-- => 2
SAVEPOINT s;
DELETE FROM t;
-- => ERROR:  25006
ROLLBACK TO s;
SELECT * FROM t FOR UPDATE;
-- => ERROR:  25006
ROLLBACK TO s;
CREATE TABLE u (k int);
-- => ERROR:  25006
ROLLBACK TO s;
SET TRANSACTION READ WRITE;
-- => ERROR:  25001
ROLLBACK;
SHOW TRANSACTION ISOLATION LEVEL;
-- => read committed
BEGIN;
SELECT 1;
-- => 1
SET TRANSACTION ISOLATION LEVEL REPEATABLE READ;
-- => ERROR:  25001
ROLLBACK;
SET SESSION CHARACTERISTICS AS TRANSACTION ISOLATION LEVEL REPEATABLE READ;
SHOW transaction_isolation;
-- => repeatable read
RESET default_transaction_isolation;
BEGIN;
VACUUM t;
-- => ERROR:  25001
ROLLBACK;
BEGIN;
CREATE INDEX CONCURRENTLY ON t (k);
-- => ERROR:  25001
ROLLBACK;
VACUUM ANALYZE t;
BEGIN;
VACUUM FULL t;
-- => ERROR:  25001
ROLLBACK;
VACUUM (FULL, ANALYZE) t;
VACUUM FULL missing;
-- => ERROR:  42P01
ANALYZE missing;
-- => ERROR:  42P01
CHECKPOINT;
-- IDs.
BEGIN;
SELECT pg_current_xact_id_if_assigned();
-- => NULL
SELECT pg_xact_status(pg_current_xact_id());
-- => in progress
SELECT set_config('test.xid', pg_current_xact_id()::text, false) IS NOT NULL;
-- => t
COMMIT;
SELECT pg_xact_status(current_setting('test.xid')::xid8);
-- => committed
-- Prepared statements.
PREPARE find (int) AS SELECT k, $2::text FROM t WHERE k = $1;
PREPARE find AS SELECT 1;
-- => ERROR:  42P05
EXECUTE find (2 + 3, 'x');
-- => 5|x
EXECUTE find (1);
-- => ERROR:  42601
DEALLOCATE find;
EXECUTE find (1, 'x');
-- => ERROR:  26000
SELECT $1;
-- => ERROR:  42P02
SELECT pg_advisory_lock(1), pg_try_advisory_lock(1), pg_advisory_unlock(1);
-- => |t|t
DISCARD ALL;
SELECT pg_advisory_unlock(1);
-- => WARNING:  01000
-- => f

-- A chain keeps its modes through an error.
BEGIN ISOLATION LEVEL SERIALIZABLE READ ONLY;
COMMIT AND CHAIN;
SELECT 1 / 0;
-- => ERROR:  22012
ROLLBACK AND CHAIN;
SELECT current_setting('transaction_isolation'), current_setting('transaction_read_only');
-- => serializable|on
ROLLBACK;
SELECT current_setting('transaction_isolation'), current_setting('transaction_read_only');
-- => read committed|off

-- A lock takes no snapshot, so the level may follow it. It may not follow DDL.
CREATE TABLE locked_first (a int);
BEGIN;
LOCK TABLE locked_first;
SET TRANSACTION ISOLATION LEVEL SERIALIZABLE;
INSERT INTO locked_first VALUES (1);
-- => INSERT 0 1
SHOW transaction_isolation;
-- => serializable
COMMIT;
BEGIN;
ALTER TABLE locked_first ADD b int;
SET TRANSACTION ISOLATION LEVEL SERIALIZABLE;
-- => ERROR:  25001
ROLLBACK;
