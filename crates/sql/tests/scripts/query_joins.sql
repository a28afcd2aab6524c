CREATE TABLE t (id int PRIMARY KEY, g int, v int, s text);
INSERT INTO t VALUES (1, 1, 10, 'a'), (2, 1, 20, 'b'), (3, 2, 20, NULL), (4, 2, NULL, 'd'), (5, NULL, 50, 'a');
-- => INSERT 0 5
CREATE TABLE u (id int PRIMARY KEY, t_id int, w numeric(6, 2));
INSERT INTO u VALUES (1, 1, 1.5), (2, 1, 2.5), (3, 3, NULL), (4, NULL, 4), (5, 9, 5);
-- => INSERT 0 5
SELECT t.id, u.id FROM t JOIN u ON u.t_id = t.id ORDER BY 1, 2;
-- => 1|1
-- => 1|2
-- => 3|3
SELECT t.id, u.id FROM t LEFT JOIN u ON u.t_id = t.id ORDER BY 1, 2;
-- => 1|1
-- => 1|2
-- => 2|NULL
-- => 3|3
-- => 4|NULL
-- => 5|NULL
SELECT t.id, u.id FROM t RIGHT JOIN u ON u.t_id = t.id ORDER BY 2;
-- => 1|1
-- => 1|2
-- => 3|3
-- => NULL|4
-- => NULL|5
SELECT t.id, u.id FROM t FULL JOIN u ON u.t_id = t.id AND u.w > 2 ORDER BY 1, 2;
-- => 1|2
-- => 2|NULL
-- => 3|NULL
-- => 4|NULL
-- => 5|NULL
-- => NULL|1
-- => NULL|3
-- => NULL|4
-- => NULL|5
SELECT count(*) FROM t CROSS JOIN u, t AS x;
-- => 125
SELECT t.id, u.id FROM t JOIN u ON u.w > t.id ORDER BY 1, 2;
-- => 1|1
-- => 1|2
-- => 1|4
-- => 1|5
-- => 2|2
-- => 2|4
-- => 2|5
-- => 3|4
-- => 3|5
-- => 4|5
-- A condition in ON decides what matches, and one in WHERE what is left.
SELECT t.id, u.id FROM t LEFT JOIN u ON u.t_id = t.id AND t.g = 2 ORDER BY 1, 2;
-- => 1|NULL
-- => 2|NULL
-- => 3|3
-- => 4|NULL
-- => 5|NULL
SELECT t.id, u.id FROM t LEFT JOIN u ON u.t_id = t.id WHERE u.w > 2 ORDER BY 1, 2;
-- => 1|2
SELECT t.id FROM t LEFT JOIN u ON u.t_id = t.id WHERE u.id IS NULL ORDER BY 1;
-- => 2
-- => 4
-- => 5
SELECT t.id FROM t LEFT JOIN u ON u.t_id = t.id WHERE coalesce(u.w, 0) = 0 OR u.id = 1 ORDER BY 1;
-- => 1
-- => 2
-- => 3
-- => 4
-- => 5
SELECT t.id, u.id FROM t LEFT JOIN u ON false ORDER BY 1;
-- => 1|NULL
-- => 2|NULL
-- => 3|NULL
-- => 4|NULL
-- => 5|NULL
SELECT t.id, u.id, x.id FROM t LEFT JOIN (u JOIN t AS x ON x.id = u.id) ON u.t_id = t.id ORDER BY 1, 2;
-- => 1|1|1
-- => 1|2|2
-- => 2|NULL|NULL
-- => 3|3|3
-- => 4|NULL|NULL
-- => 5|NULL|NULL
SELECT t.id, u.id, x.id FROM t LEFT JOIN u ON u.t_id = t.id LEFT JOIN t AS x ON x.id = u.id WHERE x.g IS DISTINCT FROM 1 ORDER BY 1, 2;
-- => 2|NULL|NULL
-- => 3|3|3
-- => 4|NULL|NULL
-- => 5|NULL|NULL
-- Whatever the missing side computes is NULL too.
SELECT t.id, x.one, x.n, x FROM t LEFT JOIN (SELECT t_id, 1 AS one, coalesce(w, 0) AS n FROM u) x ON x.t_id = t.id ORDER BY 1, 3;
-- => 1|1|1.50|(1,1,1.50)
-- => 1|1|2.50|(1,1,2.50)
-- => 2|NULL|NULL|NULL
-- => 3|1|0|(3,1,0)
-- => 4|NULL|NULL|NULL
-- => 5|NULL|NULL|NULL
SELECT t.id, count(u), count(u.*) FROM t LEFT JOIN u ON u.t_id = t.id GROUP BY t.id ORDER BY 1;
-- => 1|2|2
-- => 2|0|0
-- => 3|1|1
-- => 4|0|0
-- => 5|0|0
-- USING and NATURAL merge their columns.
SELECT * FROM t JOIN u USING (id) WHERE id < 3 ORDER BY id;
-- => 1|1|10|a|1|1.50
-- => 2|1|20|b|1|2.50
SELECT * FROM (VALUES (1, 'a'), (2, 'b')) a (k, x) FULL JOIN (VALUES (2.0, 'c'), (3.0, 'd')) b (k, y) USING (k) ORDER BY k;
-- => 1|a|NULL
-- => 2|b|c
-- => 3.0|NULL|d
SELECT k, a.k, b.k FROM (VALUES (1), (2)) a (k) RIGHT JOIN (VALUES (2), (3)) b (k) USING (k) ORDER BY 1;
-- => 2|2|2
-- => 3|NULL|3
SELECT * FROM t NATURAL JOIN u NATURAL JOIN (SELECT 1 AS g, 2 AS z) x ORDER BY 2;
-- => 1|1|10|a|1|1.50|2
-- => 1|2|20|b|1|2.50|2
SELECT j.id, j.w FROM (t JOIN u USING (id)) AS j WHERE j.id = 1;
-- => 1|1.50
SELECT t.id FROM (t JOIN u USING (id)) AS j;
-- => ERROR:  42P01
SELECT * FROM t JOIN u USING (g);
-- => ERROR:  42703
SELECT * FROM t, u JOIN t AS x ON t.id = x.id;
-- => ERROR:  42P01
-- LATERAL.
SELECT t.id, x.w FROM t, LATERAL (SELECT w FROM u WHERE t_id = t.id ORDER BY w DESC LIMIT 1) x ORDER BY 1;
-- => 1|2.50
-- => 3|NULL
SELECT t.id, x.* FROM t LEFT JOIN LATERAL (SELECT t.v, u.id FROM u WHERE t_id = t.id) x ON true ORDER BY 1, 3;
-- => 1|10|1
-- => 1|10|2
-- => 2|NULL|NULL
-- => 3|20|3
-- => 4|NULL|NULL
-- => 5|NULL|NULL
SELECT id, n FROM t, generate_series(1, g) n ORDER BY 1, 2;
-- => 1|1
-- => 2|1
-- => 3|1
-- => 3|2
-- => 4|1
-- => 4|2
SELECT * FROM t, (SELECT t.id) x;
-- => ERROR:  42P01
SELECT * FROM t RIGHT JOIN LATERAL (SELECT t.id) x ON true;
-- => ERROR:  42P10
-- Functions in FROM.
SELECT * FROM unnest(ARRAY['a', 'b'], ARRAY[1]) WITH ORDINALITY AS x (s, n, o);
-- => a|1|1
-- => b|NULL|2
SELECT * FROM jsonb_each('{"a": 1}'), lower('X'), generate_series(1, 1) WITH ORDINALITY;
-- => a|1|x|1|1
SELECT e, e.value, x FROM jsonb_array_elements('[1]') e, generate_series(3, 3) x;
-- => 1|1|3
-- Either side of a hash join may turn out to be the smaller.
SELECT count(*), count(a), count(b) FROM generate_series(1, 3000) a FULL JOIN generate_series(2991, 3010) b ON a = b;
-- => 3010|3000|20
SELECT count(*), count(a), count(b) FROM generate_series(2991, 3010) a FULL JOIN generate_series(1, 3000) b ON a = b;
-- => 3010|20|3000
SELECT count(*), count(b) FROM generate_series(2991, 3010) a LEFT JOIN (generate_series(1, 3000) b CROSS JOIN LATERAL generate_series(b, b + 1) c) ON a = c;
-- => 30|21
-- Views.
CREATE VIEW totals AS SELECT t_id, sum(w) AS total FROM u GROUP BY t_id;
SELECT t.id, total FROM t JOIN totals ON t_id = t.id WHERE t.id < 3;
-- => 1|4.00
SELECT * FROM totals WHERE total > 3 ORDER BY t_id NULLS FIRST;
-- => NULL|4.00
-- => 1|4.00
-- => 9|5.00
-- A long loop of look-ups turns into a hash join part of the way through.
CREATE TABLE big (id int PRIMARY KEY, t_id int);
INSERT INTO big SELECT n, nullif(n % 11, 10) FROM generate_series(1, 2000) n;
-- => INSERT 0 2000
SELECT count(*), sum(big.id), sum(t.v) FROM big JOIN t ON t.id = t_id AND t.v < big.id WHERE big.id > 0;
-- => 718|726558|17860
SELECT count(*), count(t.id), count(s) FROM big LEFT JOIN t ON t.id = t_id AND t.g = 2;
-- => 2000|364|182
SELECT count(*) FROM big WHERE EXISTS (SELECT FROM t WHERE id = t_id AND v > 10);
-- => 546
SELECT count(*) FROM big WHERE NOT EXISTS (SELECT FROM t WHERE id = t_id AND v > big.id / 100);
-- => 1363
SELECT big.id, s FROM big JOIN t ON t.id = t_id ORDER BY big.id DESC LIMIT 3 OFFSET 800;
-- => 236|a
-- => 235|d
-- => 234|NULL
