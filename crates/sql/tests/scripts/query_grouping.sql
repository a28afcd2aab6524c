CREATE TABLE t (id int PRIMARY KEY, g int, v int, s text);
INSERT INTO t VALUES (1, 1, 10, 'a'), (2, 1, 20, 'b'), (3, 2, 20, NULL), (4, 2, NULL, 'd'), (5, NULL, 50, 'a');
-- => INSERT 0 5
CREATE TABLE u (id int PRIMARY KEY, t_id int, w numeric(6, 2));
INSERT INTO u VALUES (1, 1, 1.5), (2, 1, 2.5), (3, 3, NULL), (4, NULL, 4), (5, 9, 5);
-- => INSERT 0 5
SELECT count(*), count(v), count(DISTINCT v), sum(v), avg(v), min(s), max(id), sum(v) FILTER (WHERE g = 1) FROM t;
-- => 5|4|3|100|25.0000000000000000|a|5|30
SELECT count(*), sum(v), max(id), array_agg(id) FROM t WHERE false;
-- => 0|NULL|NULL|NULL
SELECT g, count(*) FROM t WHERE false GROUP BY g;
SELECT g, string_agg(s, ',' ORDER BY id DESC), array_agg(DISTINCT v), array_agg(v ORDER BY v NULLS FIRST) FROM t GROUP BY g ORDER BY g;
-- => 1|b,a|{10,20}|{10,20}
-- => 2|d|{20,NULL}|{NULL,20}
-- => NULL|a|{50}|{50}
SELECT g + 1 AS h, sum(v) FROM t GROUP BY h HAVING sum(v) > 20 ORDER BY sum(v) DESC;
-- => NULL|50
-- => 2|30
SELECT (g + 1) * 2, count(*) FROM t GROUP BY g + 1 ORDER BY 1;
-- => 4|2
-- => 6|2
-- => NULL|1
SELECT v AS g, count(*) FROM t GROUP BY g;
-- => ERROR:  42803
SELECT 1 FROM t HAVING false;
SELECT 'all', count(*) FROM t GROUP BY 1;
-- => all|5
SELECT g, v FROM t GROUP BY (g, v) ORDER BY 1, 2;
-- => 1|10
-- => 1|20
-- => 2|20
-- => 2|NULL
-- => NULL|50
SELECT min(id), max(id) FROM t WHERE g = 2;
-- => 3|4
-- The other columns of a table follow from its primary key.
SELECT t.id, t.s, count(u.id) FROM t LEFT JOIN u ON u.t_id = t.id GROUP BY t.id ORDER BY 1;
-- => 1|a|2
-- => 2|b|0
-- => 3|NULL|1
-- => 4|d|0
-- => 5|a|0
SELECT g, v FROM t GROUP BY g;
-- => ERROR:  42803
SELECT g, (SELECT v) FROM t GROUP BY g;
-- => ERROR:  42803
SELECT g, (SELECT count(*) FROM u WHERE u.id > t.g) FROM t GROUP BY g ORDER BY g;
-- => 1|4
-- => 2|3
-- => NULL|0
SELECT (SELECT max(t.v)) FROM t;
-- => 50
SELECT id FROM t WHERE sum(v) > 0;
-- => ERROR:  42803
SELECT sum(count(*)) FROM t;
-- => ERROR:  42803
SELECT count(*) FROM t GROUP BY 1;
-- => ERROR:  42803
SELECT count() FROM t;
-- => ERROR:  42809
SELECT '{}'::json AS j FROM t GROUP BY j;
-- => ERROR:  42883
-- DISTINCT, ORDER BY and LIMIT.
SELECT DISTINCT g, v / 100 FROM t ORDER BY g DESC, 2;
-- => NULL|0
-- => 2|0
-- => 2|NULL
-- => 1|0
SELECT DISTINCT ON (g) g, id FROM t ORDER BY g, v DESC NULLS LAST;
-- => 1|2
-- => 2|3
-- => NULL|5
SELECT DISTINCT ON (g) g FROM t ORDER BY v;
-- => ERROR:  42P10
SELECT DISTINCT g FROM t ORDER BY v;
-- => ERROR:  42P10
SELECT -id AS id FROM t ORDER BY id LIMIT 2;
-- => -5
-- => -4
SELECT -id AS id FROM t ORDER BY id + 0 LIMIT 2 OFFSET 1;
-- => -2
-- => -3
SELECT id FROM t ORDER BY 2;
-- => ERROR:  42P10
SELECT id FROM t ORDER BY 'a';
-- => ERROR:  42601
SELECT id AS x, g AS x FROM t ORDER BY x;
-- => ERROR:  42702
SELECT v FROM t ORDER BY v FETCH FIRST 2 ROWS WITH TIES;
-- => 10
-- => 20
-- => 20
SELECT id FROM t ORDER BY id OFFSET 3 LIMIT NULL;
-- => 4
-- => 5
SELECT id FROM t ORDER BY id DESC LIMIT ALL OFFSET 4;
-- => 1
SELECT id FROM t ORDER BY id FETCH FIRST ROW ONLY;
-- => 1
SELECT id FROM t ORDER BY id LIMIT (SELECT 1) + 0.6;
-- => 1
-- => 2
SELECT id FROM t LIMIT -1;
-- => ERROR:  2201W
SELECT id FROM t LIMIT id;
-- => ERROR:  42P10
SELECT sum(n * r) FROM (SELECT n, row_number() OVER () AS r FROM (SELECT n FROM generate_series(1, 10000) n ORDER BY n % 97, n DESC) x) y;
-- => 249749200536
-- Set-returning functions advance together.
SELECT generate_series(1, 3), unnest(ARRAY['a', 'b']);
-- => 1|a
-- => 2|b
-- => 3|NULL
SELECT id, generate_series(1, generate_series(1, g)) FROM t WHERE id = 3;
-- => 3|1
-- => 3|1
-- => 3|2
SELECT unnest(ARRAY[g, g]) AS x, count(*) FROM t GROUP BY 1 ORDER BY 1;
-- => 1|4
-- => 2|4
-- => NULL|2
SELECT generate_series(1, count(*)) FROM t WHERE g = 1 ORDER BY 1 DESC LIMIT 1;
-- => 2
SELECT (jsonb_each('{"a": 1, "b": 2}')).*;
-- => a|1
-- => b|2
SELECT 1 FROM t WHERE generate_series(1, 2) = 1;
-- => ERROR:  0A000
