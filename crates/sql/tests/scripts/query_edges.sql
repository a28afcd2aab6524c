CREATE TABLE t (k int PRIMARY KEY, v int);
INSERT INTO t VALUES (1, 30), (2, 10), (3, 20);
-- => INSERT 0 3

-- An index orders the outer rows, but not the rows that each is joined to.
SELECT a.k, b.v FROM t a JOIN t b ON b.k < 4 WHERE a.k = 1 ORDER BY b.v;
-- => 1|10
-- => 1|20
-- => 1|30
SELECT a.k, b.v FROM t a LEFT JOIN t b ON b.k BETWEEN a.k AND 3 ORDER BY a.k, b.v LIMIT 4;
-- => 1|10
-- => 1|20
-- => 1|30
-- => 2|10

-- BETWEEN SYMMETRIC, also as a view stores it.
CREATE VIEW either_way AS SELECT k FROM t WHERE v BETWEEN SYMMETRIC (10) + 15 AND 10;
SELECT * FROM either_way ORDER BY k;
-- => 2
-- => 3
SELECT 2 NOT BETWEEN SYMMETRIC CASE WHEN true AND true THEN 3 END AND 1, 2 BETWEEN SYMMETRIC NULL AND 1;
-- => f|NULL
SELECT 2 BETWEEN SYMMETRIC (SELECT max(k) FROM t) AND 1;
-- => t

-- Syntax that the parser's library lacks or reads otherwise.
SELECT 'a' ~ 'a' || 'b', true = 'a' ~* 'A', 'a' !~ ANY (ARRAY['a', 'b']), ~1, interval(0) '1.5 s';
-- => trueb|t|t|-2|00:00:02
SELECT substring('foobar' SIMILAR '%#"o_b#"%' ESCAPE '#');
-- => oob
CREATE TABLE lists (k int PRIMARY KEY, a varchar(2)[], n int);
INSERT INTO lists VALUES (1, '{x,y}', 0), (2, NULL, 0);
-- => INSERT 0 2
UPDATE lists SET a[k + 2] = 'z', n = k, a[1] = a[2] RETURNING *;
-- => 1|{y,y,z}|1
-- => 2|{NULL,NULL,NULL,z}|2
-- => UPDATE 2
INSERT INTO lists VALUES (1) ON CONFLICT (k) DO UPDATE SET a[excluded.k] = 'q' RETURNING a;
-- => {q,y,z}
-- => INSERT 0 1
UPDATE lists SET a[1] = 'too long';
-- => ERROR:  22001
UPDATE lists SET a = NULL, a[1] = 'x';
-- => ERROR:  42601
UPDATE lists SET a[NULL] = 'x';
-- => ERROR:  22004

-- Records from JSON.
SELECT * FROM jsonb_to_recordset('[{"a": 1.26, "b": "x", "c": [1, null], "d": {"e": 1}}, {"b": 2, "d": "s"}]') AS x (a numeric(3, 1), b text, c int[], d jsonb);
-- => 1.3|x|{1,NULL}|{"e": 1}
-- => NULL|2|NULL|"s"
SELECT x, x.a FROM json_to_record('{"a": "2024-01-05", "a": "2024-01-06"}') AS x (a date);
-- => (2024-01-06)|2024-01-06
SELECT * FROM json_to_record(NULL) AS x (a int);
-- => NULL
SELECT * FROM json_to_record('[1]') AS x (a int);
-- => ERROR:  22023
SELECT * FROM jsonb_to_record('{"a": "x"}') AS x (a int);
-- => ERROR:  22P02
SELECT * FROM jsonb_to_record('{}');
-- => ERROR:  42601

-- Ordered-set aggregates.
SELECT percentile_cont(0.3) WITHIN GROUP (ORDER BY v), percentile_disc(ARRAY[0, 0.5, NULL]) WITHIN GROUP (ORDER BY v DESC), mode() WITHIN GROUP (ORDER BY v / 20) FROM t;
-- => 16|{30,20,NULL}|1
SELECT k % 2, percentile_cont(ARRAY[0.25]) WITHIN GROUP (ORDER BY v * interval '1 day') FILTER (WHERE k <> 2) FROM t GROUP BY 1 ORDER BY 1;
-- => 0|NULL
-- => 1|{"22 days 12:00:00"}
SELECT percentile_cont(2) WITHIN GROUP (ORDER BY v) FROM t;
-- => ERROR:  22003
SELECT percentile_cont(0.5, v) FROM t;
-- => ERROR:  42809
SELECT sum() WITHIN GROUP (ORDER BY v) FROM t;
-- => ERROR:  42809
