CREATE TABLE t (id int PRIMARY KEY, a int, b int, c char(4), s text, f bool);
INSERT INTO t SELECT n, nullif(n % 4, 0), nullif(n % 5, 0), n % 3, 'k' || n, nullif(n % 3, 2) = 1 FROM generate_series(1, 40) n;
-- => INSERT 0 40
CREATE INDEX ON t (a, b DESC);
CREATE INDEX ON t (c);
CREATE UNIQUE INDEX ON t (s);
CREATE INDEX ON t (upper(s));
CREATE INDEX ON t (b) WHERE f;
SELECT id FROM t WHERE id = 5000000000 OR id = 7::int8;
-- => 7
SELECT count(*) FROM t WHERE id < 5000000000 AND id > -5000000000;
-- => 40
SELECT array_agg(id) FROM t WHERE id > 3 AND id >= 3 AND id <= 9 AND 6 > id;
-- => {4,5}
SELECT count(*) FROM t WHERE id > 9 AND id < 3;
-- => 0
SELECT count(*) FROM t WHERE id > (SELECT NULL::int);
-- => 0
SELECT id FROM t WHERE id = 2.5 OR id = 3.0;
-- => 3
SELECT id FROM t WHERE id IN (9, 3, 9, NULL) ORDER BY id DESC;
-- => 9
-- => 3
SELECT count(*) FROM t WHERE c = '1'::varchar;
-- => 14
SELECT count(*) FROM t WHERE c = '1     ';
-- => 14
SELECT ARRAY(SELECT b FROM t WHERE a = 1 ORDER BY b), ARRAY(SELECT b FROM t WHERE a = 1 ORDER BY b DESC), ARRAY(SELECT b FROM t WHERE a = 1 ORDER BY b NULLS FIRST);
-- => {1,1,2,2,3,3,4,4,NULL,NULL}|{NULL,NULL,4,4,3,3,2,2,1,1}|{NULL,NULL,1,1,2,2,3,3,4,4}
SELECT ARRAY(SELECT b FROM t WHERE a = 1 AND b < 3 ORDER BY b), ARRAY(SELECT b FROM t WHERE a IS NULL AND b >= 3 ORDER BY b DESC);
-- => {1,1,2,2}|{4,4,3,3}
SELECT a, b FROM t WHERE a IN (1, 3) AND b IN (2, 4) ORDER BY a DESC, b LIMIT 5;
-- => 3|2
-- => 3|2
-- => 3|4
-- => 3|4
-- => 1|2
SELECT a, b FROM t ORDER BY a, b LIMIT 3;
-- => 1|1
-- => 1|1
-- => 1|2
SELECT id FROM t WHERE a = 2 ORDER BY b, id DESC LIMIT 3;
-- => 26
-- => 6
-- => 22
SELECT id FROM t WHERE a = 2 ORDER BY b, id LIMIT 3;
-- => 6
-- => 26
-- => 2
SELECT min(a), max(a) FROM t;
-- => 1|3
SELECT min(b), max(b) FROM t WHERE a = 3;
-- => 1|4
SELECT max(id) FROM t WHERE id < 0;
-- => NULL
SELECT array_agg(id ORDER BY id) FROM t WHERE s LIKE 'k3%' AND s LIKE 'k_5';
-- => {35}
SELECT id FROM t WHERE upper(s) = 'K9';
-- => 9
SELECT count(*) FROM t WHERE b = 1 AND f;
-- => 3
SELECT count(*) FROM t WHERE b = 1;
-- => 8
SELECT array_agg(id ORDER BY id) FROM t WHERE (a = 1 AND b = 1) OR id < 3 OR s = 'k21';
-- => {1,2,21}
SELECT id FROM t WHERE (a, b) > (3, 3) ORDER BY id;
-- => 19
-- => 39
SELECT x.id, y.id FROM t x JOIN t y ON y.a = x.a AND y.b = x.b WHERE x.id IN (1, 4, 5) ORDER BY 1, 2;
-- => 1|1
-- => 1|21
-- An update that moves a row along the index meets it only once.
UPDATE t SET a = a + 1 WHERE a >= 1;
-- => UPDATE 30
UPDATE t SET b = 9 WHERE a = 2 OR s = 'k1';
-- => UPDATE 10
SELECT sum(a), sum(b) FROM t;
-- => 90|150
SELECT array_agg(id ORDER BY id) FROM t WHERE (a, b) IN (SELECT a, b FROM t WHERE id IN (2, 3, 5));
-- => {1,2,3,5,9,13,17,21,22,23,25,29,33,37}
SELECT array_agg(id ORDER BY id) FROM t WHERE (a, c) IN ((2, '0'), (2, '1'), (3, '1'), (5, '1'), (6, '1'), (7, '1'), (8, '1'), (9, '1'), (NULL, '1'));
-- => {1,9,10,13,21,22,25,33,34,37}
SELECT id FROM t WHERE EXISTS (SELECT FROM t x WHERE x.a = t.id AND x.c = '1') ORDER BY id;
-- => 2
-- => 3
-- => 4
SELECT a, count(*), sum(id) FROM t GROUP BY a ORDER BY a DESC LIMIT 3;
-- => NULL|10|220
-- => 4|10|210
-- => 3|10|200
SELECT x.id, x.s, count(y.id) FROM t x LEFT JOIN t y ON y.a = x.id WHERE x.id < 6 GROUP BY x.id ORDER BY x.id;
-- => 1|k1|0
-- => 2|k2|10
-- => 3|k3|10
-- => 4|k4|10
-- => 5|k5|0
-- A subquery that is not correlated runs once, even if it is volatile.
UPDATE t SET b = -1 WHERE id IN (SELECT id FROM t WHERE b > 0 ORDER BY id LIMIT 2 FOR UPDATE SKIP LOCKED);
-- => UPDATE 2
SELECT id FROM t WHERE b = -1 ORDER BY id;
-- => 1
-- => 2
CREATE TABLE moments (at timestamp PRIMARY KEY);
INSERT INTO moments SELECT generate_series(timestamp '2020-01-01', '2020-01-05', '1 hour');
-- => INSERT 0 97
SET timezone = 'Pacific/Kiritimati';
SELECT min(at), max(at), count(*) FROM moments WHERE at > timestamptz '2020-01-02 00:00+00' AND at <= timestamptz '2020-01-03 00:00+00';
-- => 2020-01-02 15:00:00|2020-01-03 14:00:00|24
