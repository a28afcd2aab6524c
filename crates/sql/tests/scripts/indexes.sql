CREATE TABLE t (k int PRIMARY KEY, a int, b text, n numeric);
INSERT INTO t SELECT k, nullif(k % 4, 0), 'Row ' || k, k FROM generate_series(1, 12) k;
-- => INSERT 0 12
CREATE INDEX ON t (a DESC, k);
CREATE INDEX ON t (a DESC, k);
DROP INDEX t_a_k_idx1;
SELECT k FROM t WHERE a > 1 AND a <= 2 ORDER BY a DESC, k;
-- => 2
-- => 6
-- => 10
SELECT k FROM t WHERE a < 2 ORDER BY a, k DESC;
-- => 9
-- => 5
-- => 1
SELECT k FROM t WHERE a IS NULL ORDER BY k;
-- => 4
-- => 8
-- => 12
SELECT count(*) FROM t WHERE a > 2;
-- => 3
SELECT count(*) FROM t WHERE a > 2 AND a < 2;
-- => 0
SELECT a, k FROM t ORDER BY a DESC, k LIMIT 4;
-- => NULL|4
-- => NULL|8
-- => NULL|12
-- => 3|3
-- Entries follow updates, changes of key and deletes.
UPDATE t SET a = 9 WHERE k = 1;
-- => UPDATE 1
UPDATE t SET k = 100 WHERE k = 5;
-- => UPDATE 1
DELETE FROM t WHERE k = 9;
-- => DELETE 1
SELECT k FROM t WHERE a = 1;
-- => 100
SELECT k FROM t WHERE a = 9;
-- => 1
-- Unique, expression, partial and covering.
CREATE UNIQUE INDEX ON t (a);
-- => ERROR:  23505
CREATE UNIQUE INDEX ON t (lower(b));
INSERT INTO t (k, b) VALUES (20, 'ROW 2');
-- => ERROR:  23505
INSERT INTO t (k, b) VALUES (20, NULL), (21, NULL);
-- => INSERT 0 2
SELECT k FROM t WHERE lower(b) = 'row 3';
-- => 3
UPDATE t SET b = 'row 4' WHERE k = 3;
-- => ERROR:  23505
CREATE UNIQUE INDEX big ON t (a) WHERE a > 5;
UPDATE t SET a = 9 WHERE k = 2;
-- => ERROR:  23505
UPDATE t SET a = 1 WHERE k = 1;
-- => UPDATE 1
UPDATE t SET a = 9 WHERE k = 2;
-- => UPDATE 1
CREATE INDEX covering ON t (n NULLS FIRST) INCLUDE (b);
UPDATE t SET n = 2.00, b = 'changed' WHERE k = 2;
-- => UPDATE 1
SELECT k, n, b FROM t WHERE n = 2;
-- => 2|2.00|changed
SELECT k, a FROM t WHERE n BETWEEN 2 AND 3 ORDER BY n DESC;
-- => 3|3
-- => 2|9
INSERT INTO t (k, b) VALUES (30, 'CHANGED') ON CONFLICT (lower(b)) DO UPDATE SET n = 0 RETURNING k;
-- => 2
-- => INSERT 0 1
INSERT INTO t (k, b) VALUES (30, 'CHANGED'), (2, 'new'), (31, 'new') ON CONFLICT DO NOTHING RETURNING k;
-- => 31
-- => INSERT 0 1
CREATE INDEX CONCURRENTLY IF NOT EXISTS later ON t USING btree (b text_pattern_ops);
CREATE INDEX IF NOT EXISTS later ON t (k);
SELECT k FROM t WHERE b = 'Row 7';
-- => 7
-- A concurrent build that fails leaves its index behind.
CREATE UNIQUE INDEX CONCURRENTLY failed ON t (a);
-- => ERROR:  23505
SELECT count(*) FROM t WHERE a = 3;
-- => 3
DROP INDEX CONCURRENTLY failed;
REINDEX TABLE t;
ALTER INDEX later RENAME TO sooner;
REINDEX INDEX sooner;
SELECT k FROM t WHERE b = 'Row 7';
-- => 7
CREATE INDEX sooner ON t (a);
-- => ERROR:  42P07
CREATE INDEX ON t (missing);
-- => ERROR:  42703
CREATE INDEX ON t ((random()));
-- => ERROR:  42P17
CREATE INDEX ON t (a) WHERE now() > '2020-01-01';
-- => ERROR:  42P17
CREATE INDEX ON missing (a);
-- => ERROR:  42P01
DROP INDEX t_pkey;
-- => ERROR:  2BP01
DROP INDEX t;
-- => ERROR:  42809
DROP INDEX missing;
-- => ERROR:  42704
DROP TABLE sooner;
-- => ERROR:  42809
SELECT * FROM sooner;
-- => ERROR:  42809
DROP INDEX t_lower_idx, big;
-- A time in a definition keeps the zone in which it was written.
SET timezone = 'Asia/Tokyo';
CREATE TABLE e (k int, at timestamptz DEFAULT '2024-01-01', CHECK (at < timestamptz '2024-01-02' AND k::text <> '2024-01-01'));
CREATE UNIQUE INDEX ON e (k) WHERE at >= '2024-01-01';
CREATE VIEW since AS SELECT count(*) FROM e WHERE at >= '2024-01-01' AND at <> ALL ('{2024-01-01 01:00}');
SET timezone = UTC;
INSERT INTO e VALUES (1, DEFAULT), (2, '2023-12-31 16:00') RETURNING at;
-- => 2023-12-31 15:00:00+00
-- => 2023-12-31 16:00:00+00
-- => INSERT 0 2
INSERT INTO e VALUES (1, '2023-12-31 20:00');
-- => ERROR:  23505
INSERT INTO e VALUES (3, '2024-01-01 20:00');
-- => ERROR:  23514
SELECT * FROM since;
-- => 1
CREATE TABLE d (a varchar(5) DEFAULT 'x', b int[] DEFAULT '{}', c bool DEFAULT 'no', e char(2) DEFAULT 'y', f int DEFAULT '7');
SELECT column_default FROM information_schema.columns WHERE table_name = 'd' ORDER BY column_name;
-- => 'x'::character varying
-- => '{}'::integer[]
-- => false
-- => 'y'::bpchar
-- => 7
-- An index is dropped concurrently alone, and outside a transaction.
CREATE TABLE online (a int);
CREATE INDEX online_a ON online (a);
CREATE INDEX IF NOT EXISTS online_a ON online (missing);
-- => ERROR:  42703
BEGIN;
DROP INDEX CONCURRENTLY online_a;
-- => ERROR:  25001
ROLLBACK;
DROP INDEX CONCURRENTLY online_a, online_b;
-- => ERROR:  0A000
DROP INDEX CONCURRENTLY online_a CASCADE;
-- => ERROR:  0A000
DROP INDEX CONCURRENTLY online_a;
DROP INDEX CONCURRENTLY online_a;
-- => ERROR:  42704
DROP INDEX CONCURRENTLY IF EXISTS online_a;
