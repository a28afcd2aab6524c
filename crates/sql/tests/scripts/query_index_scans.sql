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
