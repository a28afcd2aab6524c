CREATE TABLE t (id int PRIMARY KEY, g int, v int, s text);
INSERT INTO t VALUES (1, 1, 10, 'a'), (2, 1, 20, 'b'), (3, 2, 20, NULL), (4, 2, NULL, 'd'), (5, NULL, 50, 'a');
-- => INSERT 0 5
CREATE TABLE u (id int PRIMARY KEY, t_id int, w numeric(6, 2));
INSERT INTO u VALUES (1, 1, 1.5), (2, 1, 2.5), (3, 3, NULL), (4, NULL, 4), (5, 9, 5);
-- => INSERT 0 5
SELECT id, row_number() OVER w, rank() OVER w, dense_rank() OVER w, percent_rank() OVER w, cume_dist() OVER w FROM t WINDOW w AS (ORDER BY v, id / 4) ORDER BY id;
-- => 1|1|1|1|0|0.2
-- => 2|2|2|2|0.25|0.6
-- => 3|3|2|2|0.25|0.6
-- => 4|5|5|4|1|1
-- => 5|4|4|3|0.75|0.8
SELECT id, sum(v) OVER (), sum(v) OVER (PARTITION BY g), sum(v) OVER (ORDER BY g), count(*) FILTER (WHERE v > 10) OVER (ORDER BY id) FROM t ORDER BY id;
-- => 1|100|30|30|0
-- => 2|100|30|30|1
-- => 3|100|20|50|2
-- => 4|100|20|50|2
-- => 5|100|50|100|3
SELECT id, lag(v) OVER w, lead(v, 2, -1) OVER w, lag(s, -1) OVER w, ntile(3) OVER w, ntile(9) OVER w FROM t WINDOW w AS (ORDER BY id) ORDER BY id;
-- => 1|NULL|20|b|1|1
-- => 2|10|NULL|NULL|1|2
-- => 3|20|50|d|2|3
-- => 4|20|-1|a|2|4
-- => 5|NULL|-1|NULL|3|5
SELECT id, first_value(id) OVER w, last_value(id) OVER w, nth_value(id, 3) OVER w, array_agg(id) OVER w FROM t WINDOW w AS (ORDER BY id ROWS BETWEEN 1 PRECEDING AND 1 FOLLOWING) ORDER BY id;
-- => 1|1|2|NULL|{1,2}
-- => 2|1|3|3|{1,2,3}
-- => 3|2|4|4|{2,3,4}
-- => 4|3|5|5|{3,4,5}
-- => 5|4|5|NULL|{4,5}
SELECT id, sum(id) OVER (ORDER BY id ROWS BETWEEN 2 FOLLOWING AND UNBOUNDED FOLLOWING), sum(id) OVER (ORDER BY id ROWS BETWEEN 1 PRECEDING AND 2 PRECEDING) FROM t ORDER BY id;
-- => 1|12|NULL
-- => 2|9|NULL
-- => 3|5|NULL
-- => 4|NULL|NULL
-- => 5|NULL|NULL
SELECT id, sum(id) OVER (ORDER BY v RANGE BETWEEN 10 PRECEDING AND CURRENT ROW), sum(id) OVER (ORDER BY v DESC RANGE BETWEEN 5 FOLLOWING AND 30 FOLLOWING) FROM t ORDER BY id;
-- => 1|1|NULL
-- => 2|6|1
-- => 3|6|1
-- => 4|4|4
-- => 5|5|5
SELECT id, sum(id) OVER (ORDER BY g GROUPS BETWEEN 1 PRECEDING AND 1 PRECEDING), sum(id) OVER (ORDER BY g RANGE CURRENT ROW) FROM t ORDER BY id;
-- => 1|NULL|3
-- => 2|NULL|3
-- => 3|3|7
-- => 4|3|7
-- => 5|7|5
SELECT id, count(*) OVER (ORDER BY date '2020-01-01' + id * id RANGE interval '5 days' PRECEDING) FROM t ORDER BY id;
-- => 1|1
-- => 2|2
-- => 3|2
-- => 4|1
-- => 5|1
SELECT id, sum(v) OVER (w ORDER BY id DESC) FROM t WINDOW w AS (PARTITION BY g) ORDER BY id;
-- => 1|30
-- => 2|20
-- => 3|20
-- => 4|NULL
-- => 5|50
SELECT g, sum(sum(v)) OVER (ORDER BY g), rank() OVER (ORDER BY count(*)) FROM t GROUP BY g ORDER BY g;
-- => 1|30|2
-- => 2|50|2
-- => NULL|100|1
SELECT id FROM t ORDER BY row_number() OVER (ORDER BY id DESC) LIMIT 1;
-- => 5
-- A filter outside doesn't change what the window saw.
SELECT * FROM (SELECT id, g, count(*) OVER (PARTITION BY g) FROM t) x WHERE id = 1 AND g = 1;
-- => 1|1|2
SELECT id FROM t WHERE row_number() OVER () = 1;
-- => ERROR:  42P20
SELECT rank() FROM t;
-- => ERROR:  42809
SELECT lower(s) OVER () FROM t;
-- => ERROR:  42809
SELECT sum(rank() OVER ()) OVER () FROM t;
-- => ERROR:  42P20
SELECT sum(v) OVER nowhere FROM t;
-- => ERROR:  42704
SELECT sum(v) OVER (ROWS BETWEEN 1 FOLLOWING AND CURRENT ROW) FROM t;
-- => ERROR:  42P20
SELECT sum(v) OVER (ORDER BY id, g RANGE 1 PRECEDING) FROM t;
-- => ERROR:  42P20
SELECT sum(v) OVER (ROWS -1 PRECEDING) FROM t;
-- => ERROR:  22013
SELECT ntile(0) OVER () FROM t;
-- => ERROR:  22014
