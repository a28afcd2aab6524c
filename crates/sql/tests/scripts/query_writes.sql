CREATE TABLE t (id int PRIMARY KEY, g int, v int, s text);
INSERT INTO t VALUES (1, 1, 10, 'a'), (2, 1, 20, 'b'), (3, 2, 20, NULL), (4, 2, NULL, 'd'), (5, NULL, 50, 'a');
-- => INSERT 0 5
CREATE TABLE u (id int PRIMARY KEY, t_id int, w numeric(6, 2));
INSERT INTO u VALUES (1, 1, 1.5), (2, 1, 2.5), (3, 3, NULL), (4, NULL, 4), (5, 9, 5);
-- => INSERT 0 5
CREATE TABLE d (id serial PRIMARY KEY, k text UNIQUE, n int NOT NULL DEFAULT 7 CHECK (n < 100), c varchar(3), twice int GENERATED ALWAYS AS (n * 2) STORED);
INSERT INTO d DEFAULT VALUES RETURNING *;
-- => 1|NULL|7|NULL|14
-- => INSERT 0 1
INSERT INTO d (k, n) VALUES ('a', DEFAULT), ('b', 2.6) RETURNING id, n, twice, (SELECT count(*) FROM d);
-- => 2|7|14|1
-- => 3|3|6|1
-- => INSERT 0 2
INSERT INTO d (n, k) SELECT '5', 'c' RETURNING d.k;
-- => c
-- => INSERT 0 1
INSERT INTO d (k) VALUES (generate_series(1, 2));
-- => INSERT 0 2
INSERT INTO d (n) VALUES (NULL);
-- => ERROR:  23502
INSERT INTO d (n) VALUES (100);
-- => ERROR:  23514
INSERT INTO d (c) VALUES ('long');
-- => ERROR:  22001
INSERT INTO d (n) VALUES (true);
-- => ERROR:  42804
INSERT INTO d (twice) VALUES (1);
-- => ERROR:  428C9
INSERT INTO d (k, k) VALUES (1, 1);
-- => ERROR:  42701
INSERT INTO d (k, n) VALUES (1);
-- => ERROR:  42601
INSERT INTO d (nothing) VALUES (1);
-- => ERROR:  42703
-- A statement doesn't see its own writes.
INSERT INTO t SELECT id + 10, g FROM t;
-- => INSERT 0 5
UPDATE t SET id = id + 100 WHERE id > 10;
-- => UPDATE 5
DELETE FROM t WHERE id > 112 RETURNING id, g;
-- => 113|2
-- => 114|2
-- => 115|NULL
-- => DELETE 3
DELETE FROM t AS x WHERE x.id > 5;
-- => DELETE 2
UPDATE t SET g = v, v = g WHERE id = 1 RETURNING *;
-- => 1|10|1|a
-- => UPDATE 1
UPDATE t SET (g, v) = (v, g), s = DEFAULT WHERE id = 1 AND v = 1 RETURNING *;
-- => 1|1|10|NULL
-- => UPDATE 1
UPDATE t SET v = 0 WHERE id = 1 AND v = 999;
-- => UPDATE 0
UPDATE t SET v = 0 WHERE id = NULL;
-- => UPDATE 0
UPDATE t SET (g, v) = (SELECT count(*), max(id) FROM u WHERE t_id = t.id) WHERE id < 3 RETURNING *;
-- => 1|2|2|NULL
-- => 2|0|NULL|b
-- => UPDATE 2
UPDATE t SET v = 1, v = 2;
-- => ERROR:  42601
UPDATE t SET v = sum(v);
-- => ERROR:  42803
UPDATE t SET id = 2 WHERE id = 1;
-- => ERROR:  23505
UPDATE d SET n = n + 50 WHERE k = 'a' RETURNING twice;
-- => 114
-- => UPDATE 1
UPDATE d SET n = n + 50 WHERE k = 'a';
-- => ERROR:  23514
-- A row that joins several is changed once.
UPDATE t SET v = v + 1000 FROM u WHERE u.t_id = t.id AND t.id = 1 RETURNING t.v, u.t_id;
-- => 1002|1
-- => UPDATE 1
DELETE FROM u USING t WHERE u.t_id = t.id AND t.id = 3 RETURNING u.id, t.v;
-- => 3|20
-- => DELETE 1
UPDATE t SET s = x.s FROM (VALUES (1, 'one'), (2, 'two')) x (id, s) WHERE x.id = t.id;
-- => UPDATE 2
SELECT * FROM t ORDER BY id;
-- => 1|2|1002|one
-- => 2|0|NULL|two
-- => 3|2|20|NULL
-- => 4|2|NULL|d
-- => 5|NULL|50|a
-- ON CONFLICT.
INSERT INTO d (id, k) VALUES (50, 'a'), (51, 'new'), (52, 'new') ON CONFLICT DO NOTHING RETURNING id;
-- => 51
-- => INSERT 0 1
INSERT INTO d AS old (id, k, n) VALUES (53, 'b', 10), (54, 'e', 1) ON CONFLICT (k) DO UPDATE SET n = old.n + excluded.n RETURNING id, n, twice;
-- => 3|13|26
-- => 54|1|2
-- => INSERT 0 2
INSERT INTO d (id, k) VALUES (55, 'b') ON CONFLICT ON CONSTRAINT d_k_key DO UPDATE SET n = 0 WHERE d.n > 50;
-- => INSERT 0 0
INSERT INTO d (id, k) VALUES (1, 'z') ON CONFLICT (id) DO UPDATE SET k = excluded.k, id = 0 RETURNING id, k;
-- => 0|z
-- => INSERT 0 1
INSERT INTO d (id, k) VALUES (56, 'b'), (57, 'b') ON CONFLICT (k) DO UPDATE SET n = 0;
-- => ERROR:  21000
INSERT INTO d (id, k) VALUES (58, 'f'), (58, 'g') ON CONFLICT (id) DO UPDATE SET n = 0;
-- => ERROR:  21000
INSERT INTO d (id, k) VALUES (0, 'y') ON CONFLICT (k) DO NOTHING;
-- => ERROR:  23505
INSERT INTO d (id) VALUES (0) ON CONFLICT (n) DO NOTHING;
-- => ERROR:  42P10
INSERT INTO d (id) VALUES (0) ON CONFLICT (id) DO UPDATE SET n = n + 1;
-- => ERROR:  42702
CREATE UNIQUE INDEX ON d (lower(c)) WHERE n > 0;
INSERT INTO d (id, c) VALUES (60, 'Q'), (61, 'q') ON CONFLICT (lower(c)) WHERE n > 0 DO NOTHING;
-- => INSERT 0 1
INSERT INTO d (id, c) VALUES (62, 'q') ON CONFLICT (lower(c)) DO NOTHING;
-- => ERROR:  42P10
-- The parts of a WITH share one snapshot, and each runs to its end.
WITH moved AS (DELETE FROM u WHERE t_id = 1 RETURNING *) INSERT INTO t (id, v) SELECT id + 20, w FROM moved RETURNING id, v;
-- => 21|2
-- => 22|3
-- => INSERT 0 2
WITH unread AS (UPDATE u SET w = 0) SELECT sum(w) FROM u;
-- => 9.00
WITH added AS (INSERT INTO u (id) VALUES (6), (7) RETURNING id) SELECT * FROM added LIMIT 1;
-- => 6
SELECT * FROM u ORDER BY id;
-- => 4|NULL|0.00
-- => 5|9|0.00
-- => 6|NULL|NULL
-- => 7|NULL|NULL
SELECT * FROM (WITH gone AS (DELETE FROM u RETURNING *) SELECT * FROM gone) x;
-- => ERROR:  0A000
WITH next AS (SELECT id FROM u ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED) UPDATE u SET w = 1 FROM next WHERE u.id = next.id RETURNING u.id;
-- => 4
-- => UPDATE 1
-- Row locks.
SELECT t.id FROM t JOIN u USING (id) ORDER BY 1 FOR NO KEY UPDATE OF t, u NOWAIT FOR KEY SHARE;
-- => 4
-- => 5
SELECT t.id FROM t LEFT JOIN u USING (id) WHERE id = 1 FOR UPDATE OF t;
-- => 1
SELECT t.id FROM t LEFT JOIN u USING (id) FOR UPDATE;
-- => ERROR:  0A000
SELECT count(*) FROM t FOR UPDATE;
-- => ERROR:  0A000
SELECT 1 FROM t FOR SHARE OF u;
-- => ERROR:  42P01

-- The RETURNING of a WITH that nobody reads is computed.
CREATE TABLE unread (a int);
WITH added AS (INSERT INTO unread VALUES (1), (0) RETURNING 1 / a) SELECT 1;
-- => ERROR:  22012
SELECT count(*) FROM unread;
-- => 0

-- An EXISTS reads its FROM once, though that locks rows or is otherwise volatile.
CREATE TABLE queued (id int PRIMARY KEY, team int, state int);
INSERT INTO queued SELECT n, n % 10, 0 FROM generate_series(1, 300) n;
-- => INSERT 0 300
UPDATE queued SET state = 1 WHERE EXISTS
    (SELECT FROM (SELECT id FROM queued WHERE state = 0 ORDER BY id LIMIT 3 FOR UPDATE SKIP LOCKED) b WHERE b.id = queued.id);
-- => UPDATE 3
UPDATE queued SET state = 2 WHERE state = 0 AND EXISTS
    (SELECT 1 FROM (SELECT id, team FROM queued WHERE state = 0 ORDER BY id LIMIT 3 FOR UPDATE) b WHERE b.team = queued.team AND b.id > 4 ORDER BY b.id LIMIT 1);
-- => UPDATE 60
UPDATE queued SET state = 3 WHERE EXISTS (SELECT FROM (SELECT team FROM queued WHERE id = 7 FOR UPDATE) b WHERE b.team = queued.team);
-- => UPDATE 30
SELECT count(*) FROM queued WHERE EXISTS (SELECT FROM (SELECT id FROM queued ORDER BY random() LIMIT 100) b WHERE b.id = queued.id);
-- => 100
DELETE FROM queued WHERE NOT EXISTS (SELECT FROM (SELECT id FROM queued ORDER BY random() LIMIT 200 FOR UPDATE) b WHERE b.id = queued.id);
-- => DELETE 100
DELETE FROM queued WHERE EXISTS (SELECT FROM (SELECT id FROM queued ORDER BY id LIMIT 3 FOR UPDATE) b WHERE b.id >= queued.id);
-- => DELETE 3
WITH wanted AS MATERIALIZED (SELECT id FROM queued) DELETE FROM queued WHERE EXISTS
    (SELECT FROM (SELECT id FROM queued WHERE id IN (TABLE wanted) ORDER BY id LIMIT 3 FOR UPDATE) b JOIN wanted USING (id)
     WHERE (SELECT b.id + 0) = queued.id);
-- => DELETE 3

-- A WITH that reads no outer row runs once, however often the subquery around it does.
CREATE TABLE claimed (id int PRIMARY KEY, state int DEFAULT 0);
INSERT INTO claimed SELECT generate_series(1, 300);
-- => INSERT 0 300
DELETE FROM claimed WHERE EXISTS
    (WITH b AS (SELECT id FROM claimed ORDER BY id LIMIT 3 FOR UPDATE SKIP LOCKED) SELECT FROM b WHERE b.id = claimed.id);
-- => DELETE 3
DELETE FROM claimed WHERE id IN (WITH b AS (SELECT id FROM claimed ORDER BY id LIMIT 3 FOR UPDATE) SELECT id FROM b WHERE b.id <= claimed.id);
-- => DELETE 3
DELETE FROM claimed WHERE 0 < (WITH a AS (SELECT id FROM claimed), own AS (SELECT claimed.id),
    b AS (SELECT id FROM claimed WHERE id IN (TABLE a) ORDER BY id LIMIT 3 FOR UPDATE) SELECT count(*) FROM b JOIN own USING (id));
-- => DELETE 3
WITH top AS (SELECT id FROM claimed), gone AS (DELETE FROM claimed WHERE EXISTS (WITH a AS (TABLE top) SELECT FROM
    (WITH b AS (SELECT id FROM claimed WHERE id IN (TABLE a) ORDER BY id LIMIT 3 FOR UPDATE) TABLE b) b WHERE b.id = claimed.id) RETURNING id)
    SELECT sum(id) FROM gone;
-- => 33
DELETE FROM claimed WHERE EXISTS (WITH a AS MATERIALIZED (SELECT id FROM claimed) SELECT WHERE claimed.id IN
    (SELECT id FROM claimed WHERE id IN (TABLE a) ORDER BY id LIMIT 3 FOR UPDATE));
-- => DELETE 3
SELECT count(*) FROM claimed, LATERAL (WITH b AS (SELECT id FROM claimed ORDER BY random() LIMIT 100) SELECT FROM b WHERE b.id = claimed.id) b;
-- => 100
CREATE SEQUENCE drawn;
SELECT (WITH b AS (SELECT nextval('drawn') n FROM generate_series(1, 99)) SELECT n FROM b OFFSET g LIMIT 1) FROM generate_series(1, 3) g;
-- => 2
-- => 3
-- => 4
SELECT nextval('drawn');
-- => 5
WITH RECURSIVE r (n, d) AS (SELECT 1, 0::bigint UNION ALL (WITH b AS (SELECT nextval('drawn') d) SELECT n + 1, b.d FROM r, b WHERE n < 3)) TABLE r;
-- => 1|0
-- => 2|6
-- => 3|6
WITH RECURSIVE r (d) AS (SELECT 0::bigint UNION ALL (WITH b AS (SELECT (SELECT nextval('drawn')) d) TABLE b)) TABLE r;
-- => 0
-- => 7
CREATE VIEW draw AS WITH b AS (SELECT nextval('drawn') d) TABLE b;
SELECT (SELECT d + g - g FROM draw), (SELECT d + g - g FROM draw) FROM generate_series(1, 2) g;
-- => 8|9
-- => 8|9

-- One that does read an outer row runs again, and so does one that reads it in turn.
SELECT (WITH a AS (SELECT g), b AS (SELECT g + nextval('drawn') d FROM a) TABLE b) FROM generate_series(1, 2) g;
-- => 11
-- => 13
SELECT d FROM (SELECT g + 0 AS n FROM generate_series(1, 2) g) s, LATERAL (WITH b AS (SELECT n + nextval('drawn') d) TABLE b) b;
-- => 13
-- => 15
SELECT (WITH a AS (SELECT g) SELECT (WITH b AS (SELECT (TABLE a) + nextval('drawn')) TABLE b)) FROM generate_series(1, 2) g;
-- => 15
-- => 17
SELECT (WITH b AS (SELECT sum(g), random()) SELECT sum FROM b) FROM generate_series(1, 4) g GROUP BY g % 2 ORDER BY 1;
-- => 4
-- => 6

-- A LATERAL subquery that only filters or widens a batch takes it once.
CREATE TABLE teams AS SELECT generate_series(0, 2) team;
-- => SELECT 3
UPDATE claimed SET state = 1 FROM teams,
    LATERAL (SELECT * FROM (SELECT id FROM claimed ORDER BY id LIMIT 3 FOR UPDATE) b WHERE id % 3 = team) b WHERE b.id = claimed.id;
-- => UPDATE 3
UPDATE claimed SET state = 2 FROM teams LEFT JOIN
    LATERAL (SELECT id + 0 AS id, team FROM (SELECT id FROM claimed WHERE state = 0 ORDER BY id LIMIT 3 FOR UPDATE) b) b ON true WHERE b.id = claimed.id;
-- => UPDATE 3
SELECT count(*) FROM claimed, LATERAL (SELECT FROM (SELECT id FROM claimed ORDER BY random() LIMIT 100) b WHERE b.id = claimed.id) b;
-- => 100
SELECT * FROM teams LEFT JOIN LATERAL (SELECT id, -id FROM (SELECT id FROM claimed ORDER BY id LIMIT 2 FOR UPDATE) b WHERE id % 3 = team) b ON true ORDER BY 1;
-- => 0|NULL|NULL
-- => 1|16|-16
-- => 2|17|-17
SELECT count(DISTINCT d) FROM teams, LATERAL (SELECT team, nextval('drawn') d FROM (SELECT FROM claimed LIMIT 2 FOR UPDATE) b) b;
-- => 6
SELECT count(DISTINCT d) FROM teams, LATERAL (SELECT team, nextval('drawn') d FROM claimed LIMIT 2) b;
-- => 6
-- So does one that joins it to other tables, unless the batch reads their rows.
CREATE TABLE backlog AS SELECT n AS id, n % 3 AS team, 0 AS state FROM generate_series(1, 30) n;
-- => SELECT 30
UPDATE backlog SET state = 1 FROM teams, LATERAL (SELECT b.id FROM (SELECT id, team FROM backlog WHERE state = 0 ORDER BY id LIMIT 3 FOR UPDATE) b
    JOIN teams k ON k.team = b.team WHERE b.team = teams.team) b WHERE b.id = backlog.id;
-- => UPDATE 3
UPDATE backlog SET state = 2 FROM teams, LATERAL (SELECT b.id FROM teams k, (SELECT id, team FROM backlog WHERE state = 0 ORDER BY id LIMIT 3 FOR UPDATE) b,
    LATERAL generate_series(b.team, teams.team) n WHERE k.team = n) b WHERE b.id = backlog.id;
-- => UPDATE 3
SELECT teams.team, b.* FROM teams, LATERAL (SELECT k.team, b.id FROM teams k LEFT JOIN (SELECT id, team FROM backlog ORDER BY id LIMIT 2 FOR UPDATE) b
    ON b.team = k.team WHERE k.team <= teams.team) b ORDER BY 1, 2;
-- => 0|0|NULL
-- => 1|0|NULL
-- => 1|1|1
-- => 2|0|NULL
-- => 2|1|1
-- => 2|2|2
SELECT teams.team, b.* FROM teams, LATERAL (SELECT b.id FROM (SELECT team + 0 AS team FROM teams) k,
    LATERAL (SELECT id FROM backlog WHERE team = k.team ORDER BY id LIMIT 1 FOR UPDATE) b WHERE k.team = teams.team) b ORDER BY 1;
-- => 0|3
-- => 1|1
-- => 2|2
-- And one that is sorted or made distinct first.
UPDATE backlog SET state = 3 FROM teams, LATERAL (SELECT id FROM (SELECT * FROM (SELECT id, team FROM backlog WHERE state = 0 ORDER BY id LIMIT 3 FOR UPDATE) b
    ORDER BY id) b WHERE b.team = teams.team) b WHERE b.id = backlog.id;
-- => UPDATE 3
UPDATE backlog SET state = 4 FROM teams, LATERAL (SELECT id FROM (SELECT DISTINCT * FROM (SELECT id, team FROM backlog WHERE state = 0 ORDER BY id LIMIT 3 FOR UPDATE) b
    ) b WHERE b.team = teams.team) b WHERE b.id = backlog.id;
-- => UPDATE 3
