-- Large inserts and COPY write their rows in sorted batches, and must behave as if they didn't.
CREATE TABLE parent (k int PRIMARY KEY);
INSERT INTO parent SELECT generate_series(0, 9);
-- => INSERT 0 10
CREATE TABLE t (k int PRIMARY KEY, u int UNIQUE, p int REFERENCES parent, v text CHECK (v <> 'bad'));
CREATE INDEX ON t (p) WHERE u % 2 = 0;
-- Keys that ascend, that descend into the gaps, and that meet deleted rows; some values are large.
INSERT INTO t SELECT 2 * n, n, n % 10, repeat('x', n % 97 * (n % 50 / 49) * 100) FROM generate_series(1, 1500) n;
-- => INSERT 0 1500
DELETE FROM t WHERE k % 7 = 0;
-- => DELETE 214
INSERT INTO t SELECT n, -n, 3, 'y' FROM generate_series(3000, 1, -1) n WHERE n % 2 = 1 OR n % 7 = 0;
-- => INSERT 0 1714
SELECT count(*), sum(k), sum(u), sum(length(v)) FROM t;
-- => 3000|4501500|-1607355|115914
SELECT count(*) FROM t WHERE p = 3 AND u % 2 = 0;
-- => 214
SELECT count(*), sum(k) FROM t WHERE u BETWEEN -1000 AND 1000;
-- => 1429|1144642
-- The statement doesn't see its own rows, and returns them in its own order.
WITH w AS (INSERT INTO t SELECT 9000 - k, 9000 + k FROM t WHERE k > 2930 ORDER BY k RETURNING k) SELECT count(*), (array_agg(k))[50] < (array_agg(k))[40] FROM w;
-- => 70|t
-- The first bad row decides the error, and nothing stays.
INSERT INTO t SELECT 10000 + n % 100 FROM generate_series(1, 101) n;
-- => ERROR:  23505
INSERT INTO t SELECT 10000 + n, CASE n WHEN 90 THEN 1 END FROM generate_series(1, 100) n;
-- => ERROR:  23505
INSERT INTO t SELECT 10000 + n % 50, NULL, 0 / (n - 60) FROM generate_series(1, 100) n;
-- => ERROR:  23505
INSERT INTO t SELECT 10000 + n % 70, NULL, 0 / (n - 60) FROM generate_series(1, 100) n;
-- => ERROR:  22012
INSERT INTO t SELECT 10000 + n, NULL, n / 10 FROM generate_series(1, 100) n;
-- => ERROR:  23503
INSERT INTO t SELECT 10000 + n, NULL, 0, CASE n WHEN 90 THEN 'bad' END FROM generate_series(1, 100) n;
-- => ERROR:  23514
COPY t (k, v) FROM STDIN;
10001	a
1	a
\.
-- => ERROR:  23505
BEGIN;
INSERT INTO t SELECT generate_series(10001, 10500);
-- => INSERT 0 500
SAVEPOINT s;
INSERT INTO t SELECT generate_series(10501, 11000);
-- => INSERT 0 500
ROLLBACK TO s;
INSERT INTO t SELECT generate_series(10901, 11100);
-- => INSERT 0 200
COMMIT;
SELECT count(*), sum(k) FROM t WHERE k > 10000;
-- => 700|7325350
