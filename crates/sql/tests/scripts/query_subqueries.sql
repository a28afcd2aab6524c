CREATE TABLE t (id int PRIMARY KEY, g int, v int, s text);
INSERT INTO t VALUES (1, 1, 10, 'a'), (2, 1, 20, 'b'), (3, 2, 20, NULL), (4, 2, NULL, 'd'), (5, NULL, 50, 'a');
-- => INSERT 0 5
CREATE TABLE u (id int PRIMARY KEY, t_id int, w numeric(6, 2));
INSERT INTO u VALUES (1, 1, 1.5), (2, 1, 2.5), (3, 3, NULL), (4, NULL, 4), (5, 9, 5);
-- => INSERT 0 5
SELECT id, (SELECT sum(w) FROM u WHERE t_id = t.id), EXISTS (SELECT FROM u WHERE t_id = t.id), ARRAY(SELECT id FROM u WHERE t_id = t.id ORDER BY id DESC) FROM t ORDER BY id;
-- => 1|4.00|t|{2,1}
-- => 2|NULL|f|{}
-- => 3|NULL|t|{3}
-- => 4|NULL|f|{}
-- => 5|NULL|f|{}
SELECT (SELECT id FROM u);
-- => ERROR:  21000
SELECT (SELECT id, w FROM u);
-- => ERROR:  42601
SELECT CASE WHEN id = 9 THEN (SELECT id FROM u) END FROM t WHERE id = 1;
-- => NULL
SELECT id, id IN (SELECT t_id FROM u), id NOT IN (SELECT t_id FROM u WHERE t_id > 0), g IN (SELECT t_id FROM u WHERE false) FROM t ORDER BY id;
-- => 1|t|f|f
-- => 2|NULL|t|f
-- => 3|t|f|f
-- => 4|NULL|t|f
-- => 5|NULL|t|f
SELECT id FROM t WHERE id IN (SELECT t_id FROM u) ORDER BY id DESC;
-- => 3
-- => 1
SELECT id, v > ALL (SELECT w * 4 FROM u WHERE w > 0), v < ANY (SELECT w * 4 FROM u) FROM t ORDER BY id;
-- => 1|f|t
-- => 2|f|NULL
-- => 3|f|NULL
-- => 4|NULL|NULL
-- => 5|t|NULL
SELECT id, (id, g) IN (SELECT id, t_id FROM u), (id, g) < ANY (SELECT id, t_id FROM u WHERE id < 4), (id, g) = (SELECT 1, 1) FROM t ORDER BY id;
-- => 1|t|t|t
-- => 2|t|t|f
-- => 3|f|t|f
-- => 4|NULL|f|f
-- => 5|NULL|f|f
SELECT 1 IN (SELECT 1, 2);
-- => ERROR:  42601
SELECT 1 IN ((SELECT 1) UNION (SELECT 2)), 2 = ANY (VALUES (2)), 1 = ANY ((SELECT ARRAY[1])::int[]);
-- => t|t|t
SELECT id FROM t WHERE EXISTS (SELECT FROM u WHERE t_id = t.id AND w > t.g + 1) ORDER BY v;
-- => 1
SELECT id FROM t WHERE NOT EXISTS (SELECT FROM u WHERE t_id = t.g) ORDER BY v, id;
-- => 3
-- => 5
-- => 4
SELECT id, (SELECT (SELECT t.id + u.id) FROM u WHERE u.id = 2) FROM t ORDER BY id;
-- => 1|3
-- => 2|4
-- => 3|5
-- => 4|6
-- => 5|7
-- A result is used again only for outer values that nothing can tell apart.
SELECT (SELECT n::text) FROM (VALUES (1.0), (1.00)) x (n);
-- => 1.0
-- => 1.00
SELECT count(DISTINCT (SELECT random() + g)), count(DISTINCT (SELECT random())) FROM t WHERE g = 1;
-- => 2|1
-- Set operations.
SELECT g FROM t UNION SELECT t_id FROM u ORDER BY 1;
-- => 1
-- => 2
-- => 3
-- => 9
-- => NULL
SELECT g FROM t INTERSECT ALL SELECT t_id FROM u ORDER BY g;
-- => 1
-- => 1
-- => NULL
SELECT g FROM t EXCEPT ALL SELECT 2 ORDER BY g;
-- => 1
-- => 1
-- => 2
-- => NULL
SELECT g FROM t EXCEPT SELECT 2 INTERSECT SELECT 3 ORDER BY g;
-- => 1
-- => 2
-- => NULL
SELECT 1 UNION ALL SELECT 1 UNION SELECT 2.5 UNION ALL SELECT '1' ORDER BY 1;
-- => 1
-- => 1
-- => 2.5
(SELECT id FROM t ORDER BY id DESC LIMIT 1) UNION ALL (VALUES (0), (1) ORDER BY column1 LIMIT 1) ORDER BY id;
-- => 0
-- => 5
SELECT * FROM (SELECT id, 't' AS k FROM t UNION ALL SELECT id, 'u' FROM u) x WHERE id = 2 ORDER BY k;
-- => 2|t
-- => 2|u
SELECT 1 UNION SELECT 1, 2;
-- => ERROR:  42601
SELECT 1 UNION SELECT s FROM t;
-- => ERROR:  42804
SELECT id FROM t UNION SELECT 1 ORDER BY id + 1;
-- => ERROR:  0A000
TABLE u ORDER BY id LIMIT 1;
-- => 1|1|1.50
-- WITH.
WITH a AS (SELECT id FROM t WHERE g = 1), b (n) AS (SELECT id * 10 FROM a) SELECT id, n FROM a, b ORDER BY 1, 2;
-- => 1|10
-- => 1|20
-- => 2|10
-- => 2|20
WITH t AS (SELECT id + 1 AS id FROM t) SELECT max(id), (SELECT min(id) FROM t) FROM t;
-- => 6|2
WITH r AS (SELECT random() AS x) SELECT a.x = b.x FROM r a, r b;
-- => t
SELECT id, (WITH c AS MATERIALIZED (SELECT t.id * 2 AS n) SELECT (SELECT n FROM c)) FROM t ORDER BY id;
-- => 1|2
-- => 2|4
-- => 3|6
-- => 4|8
-- => 5|10
WITH never AS (SELECT 1 / (id - id) FROM t) SELECT 1;
-- => 1
WITH a AS (SELECT 1), a AS (SELECT 2) SELECT 1;
-- => ERROR:  42712
WITH RECURSIVE f (n, x) AS (SELECT 1, 1::numeric UNION ALL SELECT n + 1, x * (n + 1) FROM f WHERE n < 20) SELECT max(x) FROM f;
-- => 2432902008176640000
WITH RECURSIVE c (n) AS (SELECT 0 UNION SELECT (n + 3) % 5 FROM c) SELECT array_agg(n) FROM c;
-- => {0,3,1,4,2}
WITH RECURSIVE endless (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM endless) SELECT n FROM endless LIMIT 2;
-- => 1
-- => 2
WITH RECURSIVE up AS (SELECT id, g, ARRAY[id] AS path FROM t WHERE id = 4 UNION ALL SELECT t.id, t.g, path || t.id FROM t JOIN up ON t.id = up.g AND up.id <> up.g) SELECT path FROM up;
-- => {4}
-- => {4,2}
-- => {4,2,1}
WITH RECURSIVE plain AS (SELECT 1 AS n UNION ALL SELECT '2' ORDER BY 1 DESC) SELECT * FROM plain;
-- => 2
-- => 1
WITH RECURSIVE r (n) AS (SELECT n FROM r UNION SELECT 1) SELECT * FROM r;
-- => ERROR:  42P19
WITH RECURSIVE r (n) AS (SELECT 1 UNION SELECT a.n FROM r a, r b) SELECT * FROM r;
-- => ERROR:  42P19
WITH RECURSIVE r (n) AS (SELECT 1 UNION SELECT n + 0.5 FROM r) SELECT * FROM r;
-- => ERROR:  42804

-- A name with its schema passes over an alias.
CREATE TABLE outer_one AS SELECT 1 AS id;
-- => SELECT 1
CREATE TABLE inner_one AS SELECT 2 AS id;
-- => SELECT 1
SELECT (SELECT public.outer_one.id FROM inner_one outer_one) FROM outer_one;
-- => 1

-- A subquery of a star is named after its column, in a view too.
SELECT id FROM (SELECT (SELECT * FROM outer_one)) s;
-- => 1
SELECT id FROM (SELECT (SELECT (SELECT o.* FROM outer_one o))::text) s;
-- => 1
SELECT id FROM (SELECT (TABLE outer_one UNION TABLE outer_one)) s;
-- => 1
CREATE VIEW named_by_star AS SELECT id FROM (SELECT (SELECT * FROM outer_one)) s;
ALTER TABLE outer_one RENAME id TO renamed;
SELECT id FROM named_by_star;
-- => 1
