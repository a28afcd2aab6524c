-- How often a subquery that locks rows or is volatile runs.

-- An EXISTS, or a LATERAL that only filters, reads a locking FROM once. A batch of 3 deletes 3 rows.
CREATE TABLE jobs (id int PRIMARY KEY, queue int);
INSERT INTO jobs SELECT g, g % 3 FROM generate_series(1, 30) g;
-- => INSERT 0 30
CREATE TABLE queues (id int PRIMARY KEY);
INSERT INTO queues VALUES (0), (1), (2);
-- => INSERT 0 3
-- Control: a constant LIMIT.
BEGIN;
DELETE FROM jobs WHERE EXISTS (SELECT 1 FROM (SELECT id FROM jobs ORDER BY id LIMIT 3 FOR UPDATE SKIP LOCKED) b WHERE b.id = jobs.id LIMIT 1);
-- => DELETE 3
SELECT 'constant', count(*) FROM jobs;
-- => constant|27
ROLLBACK;
-- The same LIMIT as a parameter.
PREPARE take(int) AS
DELETE FROM jobs WHERE EXISTS (SELECT 1 FROM (SELECT id FROM jobs ORDER BY id LIMIT 3 FOR UPDATE SKIP LOCKED) b WHERE b.id = jobs.id LIMIT $1);
BEGIN;
EXECUTE take(1);
-- => DELETE 3
SELECT 'parameter', count(*) FROM jobs;
-- => parameter|27
ROLLBACK;
-- A WITH beside the batch.
BEGIN;
DELETE FROM jobs WHERE EXISTS (WITH live AS (SELECT id FROM queues)
  SELECT 1 FROM (SELECT * FROM jobs ORDER BY id LIMIT 3 FOR UPDATE SKIP LOCKED) b JOIN live ON live.id = b.queue WHERE b.id = jobs.id);
-- => DELETE 3
SELECT 'with', count(*) FROM jobs;
-- => with|27
ROLLBACK;
-- A LATERAL whose filter reads the clock.
BEGIN;
DELETE FROM jobs USING queues q, LATERAL (SELECT b.id FROM (SELECT * FROM jobs ORDER BY id LIMIT 3 FOR UPDATE SKIP LOCKED) b
  WHERE b.queue = q.id AND clock_timestamp() > '2000-01-01') l WHERE l.id = jobs.id;
-- => DELETE 3
SELECT 'clock', count(*) FROM jobs;
-- => clock|27
ROLLBACK;

-- A LATERAL subquery that names the outer row is run for each row, so each gets its own random pick, UUID or sequence value.
CREATE TABLE users (id int PRIMARY KEY);
INSERT INTO users SELECT generate_series(1, 200);
-- => INSERT 0 200
CREATE TABLE letters (c text PRIMARY KEY);
INSERT INTO letters SELECT chr(g) FROM generate_series(65, 122) g;
-- => INSERT 0 58
CREATE TABLE plans (id int PRIMARY KEY, price int);
INSERT INTO plans SELECT g, g FROM generate_series(1, 1000) g;
-- => INSERT 0 1000
CREATE SEQUENCE invoice;
-- A random code for each user.
CREATE TABLE codes AS SELECT x.* FROM users u,
  LATERAL (SELECT u.id, string_agg(c, '') code FROM (SELECT c FROM letters ORDER BY random() LIMIT 12) l) x;
-- => SELECT 200
SELECT count(*), count(DISTINCT code) FROM codes;
-- => 200|200
-- A token and an invoice number for each user's cheapest plan.
SELECT count(DISTINCT x.id), count(DISTINCT token) FROM users u,
  LATERAL (SELECT * FROM (SELECT u.id, gen_random_uuid() token FROM plans ORDER BY price LIMIT 1) p) x;
-- => 200|200
SELECT count(DISTINCT x.id), count(DISTINCT number) FROM users u,
  LATERAL (SELECT * FROM (SELECT u.id, nextval('invoice') number FROM plans ORDER BY price LIMIT 1) p) x;
-- => 200|200
-- A random plan for each user, with its price.
SELECT count(DISTINCT x.id), count(DISTINCT price) > 100 FROM users u,
  LATERAL (SELECT p.id, price FROM (SELECT u.id, plans.id pick FROM plans ORDER BY random() LIMIT 1) p JOIN plans ON plans.id = pick) x;
-- => 200|t
-- Control: the same with the LIMIT outermost.
SELECT count(DISTINCT x.id), count(DISTINCT token) FROM users u,
  LATERAL (SELECT u.id, gen_random_uuid() token FROM plans ORDER BY price LIMIT 1) x;
-- => 200|200

-- An EXISTS that is no join is hashed if only equalities tie it to the row, and otherwise runs for each.
BEGIN;
DELETE FROM jobs WHERE id = 0 OR EXISTS (SELECT FROM (SELECT id FROM jobs ORDER BY id LIMIT 3 FOR UPDATE) b WHERE b.id = jobs.id);
-- => DELETE 3
ROLLBACK;
BEGIN;
DELETE FROM jobs WHERE id = 0 OR EXISTS (SELECT FROM (SELECT id FROM jobs ORDER BY id LIMIT 3 FOR UPDATE) b WHERE b.id >= jobs.id);
-- => DELETE 30
ROLLBACK;
BEGIN;
DELETE FROM jobs WHERE EXISTS (SELECT FROM (SELECT id FROM jobs ORDER BY id LIMIT 3 FOR UPDATE) b WHERE b.id = jobs.id AND random() < 2);
-- => DELETE 30
ROLLBACK;
BEGIN;
EXECUTE take(0);
-- => DELETE 0
ROLLBACK;
-- A join to an EXISTS takes a batch for each row that the batch names, and not for each outer row.
BEGIN;
DELETE FROM jobs WHERE EXISTS (SELECT FROM queues q, LATERAL (SELECT id FROM jobs WHERE queue = q.id ORDER BY id LIMIT 1 FOR UPDATE) b WHERE b.id = jobs.id);
-- => DELETE 3
ROLLBACK;
-- What is read once is read again when the query around it runs again.
SELECT count(*), count(DISTINCT d) FROM users u, LATERAL (SELECT u.id, d FROM queues q,
  LATERAL (SELECT q.id, d FROM (SELECT nextval('invoice') d) s) l OFFSET 0) x;
-- => 600|200
-- A function in FROM, a subquery in an expression and a WITH query run again only for a row that they name.
SELECT count(DISTINCT d) FROM users u, LATERAL (SELECT u.id, d FROM nextval('invoice') d OFFSET 0) x;
-- => 1
SELECT count(DISTINCT d) FROM users u, LATERAL (SELECT d FROM queues q,
  LATERAL (SELECT q.id, d FROM abs(nextval('invoice') + 0 * u.id) d OFFSET 0) l OFFSET 0) x;
-- => 200
SELECT count(DISTINCT d) FROM users u, LATERAL (SELECT (SELECT nextval('invoice') + 0 * u.id) d FROM queues) x;
-- => 200
SELECT count(DISTINCT d) FROM users u, LATERAL (SELECT d FROM queues q,
  LATERAL (WITH w AS (SELECT nextval('invoice') + 0 * u.id d) SELECT q.id, d FROM w) l OFFSET 0) x;
-- => 200
-- A locking clause can't reach the rows of an aggregate, however they are nested.
SELECT * FROM (SELECT count(*) FROM (SELECT * FROM jobs LIMIT 1) j) c FOR UPDATE;
-- => ERROR:  0A000
-- The rows that are kept may be larger than an array.
SELECT id FROM queues WHERE EXISTS (SELECT FROM (SELECT repeat('x', 1000000) || n AS text, random()
  FROM generate_series(1, 80) n) s WHERE length(s.text) > queues.id) ORDER BY id;
-- => 0
-- => 1
-- => 2
-- The hash over kept rows is made anew when they are.
SELECT count(*), count(DISTINCT d) FROM queues o, LATERAL (SELECT d FROM users u,
  LATERAL (SELECT u.id + s.id, d FROM (SELECT id + 0 * o.id AS id, nextval('invoice') d FROM users) s WHERE s.id = u.id) l OFFSET 0) x;
-- => 600|600
-- PostgreSQL draws for each user here, but once if the listed outer column goes unused.
SELECT count(DISTINCT l.id), count(DISTINCT n) FROM users u
  LEFT JOIN LATERAL (SELECT u.id, n FROM (SELECT nextval('invoice') AS n) s) l ON true;
-- => 200|200
SELECT count(*), count(DISTINCT n) FROM users u
  LEFT JOIN LATERAL (SELECT u.id, n FROM (SELECT nextval('invoice') AS n) s) l ON true;
-- => 200|1
SELECT count(DISTINCT l.id) = count(DISTINCT n) FROM users u
  LEFT JOIN LATERAL (SELECT u.id, n FROM (SELECT nextval('invoice') AS n, u.id AS own) s) l ON true;
-- => t
SELECT count(DISTINCT l.id), count(DISTINCT n) FROM users u
  LEFT JOIN LATERAL (SELECT u.id, n FROM queues, (SELECT nextval('invoice') AS n) s) l ON true;
-- => 200|200
-- A batch within a joined EXISTS is taken as if before the first write, unless the outer row decides whether it is needed.
CREATE TABLE team (id int PRIMARY KEY);
INSERT INTO team VALUES (1), (2), (3);
-- => INSERT 0 3
CREATE TABLE job (id int PRIMARY KEY, team int);
INSERT INTO job SELECT n, n % 3 + 1 FROM generate_series(1, 9) n;
-- => INSERT 0 9
BEGIN;
DELETE FROM job WHERE EXISTS (SELECT FROM job k WHERE k.id = job.id
  AND (k.id = 1 OR k.id IN (SELECT id FROM job ORDER BY id LIMIT 3 FOR UPDATE SKIP LOCKED)));
-- => DELETE 3
ROLLBACK;
BEGIN;
DELETE FROM job WHERE NOT EXISTS (SELECT FROM job k WHERE k.id = job.id
  AND k.id > 1 AND k.id NOT IN (SELECT id FROM job ORDER BY id LIMIT 3 FOR UPDATE));
-- => DELETE 3
ROLLBACK;
BEGIN;
DELETE FROM job WHERE id = 1 OR id IN (SELECT id FROM job ORDER BY id LIMIT 3 FOR UPDATE);
-- => DELETE 4
ROLLBACK;
-- A volatile LATERAL runs once for each row that it names, however many rows that one is joined to.
BEGIN;
DELETE FROM job USING team a JOIN team b ON a.id <= b.id,
  LATERAL (SELECT id FROM job WHERE team = a.id ORDER BY id LIMIT 1 FOR UPDATE) k WHERE k.id = job.id;
-- => DELETE 3
ROLLBACK;
SELECT count(*), count(DISTINCT n) FROM team b, unnest(ARRAY[1, 1, 2]) a,
  LATERAL (SELECT nextval('invoice') AS n FROM job WHERE team = a LIMIT 1) k;
-- => 9|3

-- A search with no equality to hash reads its subquery only as far as it must, and goes on from there for the next row.
CREATE SEQUENCE pulls;
CREATE TABLE rung (n int PRIMARY KEY);
INSERT INTO rung SELECT generate_series(1, 9);
-- => INSERT 0 9
CREATE VIEW pulled AS SELECT n, nextval('pulls') AS d FROM rung;
SELECT n, currval('pulls') FROM rung r WHERE EXISTS (SELECT FROM pulled p WHERE p.n > 2 * r.n) LIMIT 3;
-- => 1|3
-- => 2|5
-- => 3|7
SELECT n, currval('pulls') FROM rung r WHERE 2 * n < ANY (SELECT n FROM pulled) LIMIT 3;
-- => 1|10
-- => 2|12
-- => 3|14
SELECT n, currval('pulls') FROM rung r WHERE (n, 1) < ANY (SELECT n, 0 FROM pulled) LIMIT 2;
-- => 1|16
-- => 2|17
SELECT n, currval('pulls') FROM rung r WHERE n < ANY (SELECT nextval('pulls') FROM rung) LIMIT 2;
-- => 1|18
-- => 2|18
SELECT count(*), currval('pulls') FROM rung r WHERE NOT EXISTS (SELECT FROM pulled p WHERE p.n <> r.n);
-- => 0|20
SELECT n, currval('pulls') FROM rung r WHERE EXISTS (SELECT FROM pulled p WHERE p.n > r.n AND p.n > 5) LIMIT 2 FOR UPDATE;
-- => 1|21
-- => 2|21
SELECT n, currval('pulls') FROM rung r
WHERE EXISTS (SELECT FROM (SELECT a.n * 10 + b AS n, nextval('pulls') FROM rung a, generate_series(1, a.n) b) p WHERE p.n > 11 * r.n) LIMIT 3;
-- => 1|23
-- => 2|25
-- => 3|28
-- It starts anew with each run of its query.
SELECT (SELECT count(*) FROM rung r WHERE r.n <= o.n AND EXISTS (SELECT FROM (SELECT n, o.n AS o, nextval('pulls') FROM rung WHERE n >= o.n) p WHERE p.n > r.n)),
    currval('pulls')
FROM rung o LIMIT 3;
-- => 1|30
-- => 2|32
-- => 3|34
SELECT (SELECT count(*) FROM rung r WHERE r.n <= o.n AND r.n < ANY (SELECT n FROM pulled WHERE n >= o.n)), currval('pulls') FROM rung o LIMIT 3;
-- => 1|36
-- => 2|38
-- => 3|40

-- So does a comparison with ALL or ANY wherever it stands, unless PostgreSQL hashes it.
ALTER SEQUENCE pulls RESTART;
SELECT concat(n >= ALL (SELECT n FROM pulled), ' at ', currval('pulls')) FROM rung LIMIT 3;
-- => f at 2
-- => f at 3
-- => f at 4
SELECT concat(n <> ALL (SELECT n FROM pulled), ' at ', currval('pulls')) FROM rung LIMIT 2;
-- => f at 5
-- => f at 6
SELECT concat((n, 1) <> ALL (SELECT n, nullif(n, 2) FROM pulled), ' at ', currval('pulls')) FROM rung LIMIT 3;
-- => f at 7
-- =>  at 15
-- => t at 15
SELECT concat(n NOT IN (SELECT n FROM pulled), ' at ', currval('pulls')) FROM rung LIMIT 1;
-- => f at 24
SELECT n, currval('pulls') FROM rung WHERE n = 0 OR n < ANY (SELECT n FROM pulled) LIMIT 2;
-- => 1|26
-- => 2|27
SELECT n, currval('pulls') FROM rung r WHERE (SELECT r.n + 1) < ANY (SELECT n FROM pulled) OR n = 0 LIMIT 2;
-- => 1|30
-- => 2|31
SELECT concat(5 * n < ANY (SELECT nullif(n, 1) FROM pulled), ' at ', currval('pulls')) FROM rung LIMIT 2;
-- => t at 37
-- =>  at 40
SELECT NULL > ALL (SELECT n FROM pulled WHERE d < 0), 0 > ALL (SELECT nextval('pulls') FROM rung), currval('pulls');
-- => t|f|50
SELECT concat(n + 1 IN (SELECT n + 0 * nextval('pulls') FROM rung WHERE n >= r.n), ' at ', currval('pulls')) FROM rung r LIMIT 2;
-- => t at 52
-- => t at 54
SELECT (SELECT count(*) FILTER (WHERE r.n >= ALL (SELECT n FROM pulled WHERE n >= o.n)) FROM rung r WHERE r.n <= o.n), currval('pulls')
FROM rung o LIMIT 3;
-- => 0|56
-- => 0|58
-- => 0|60
SELECT concat(n >= ALL (SELECT n FROM pulled p WHERE NOT p.n >= ALL (SELECT n FROM pulled)), ' at ', currval('pulls')) FROM rung LIMIT 2;
-- => f at 65
-- => f at 67
-- It may read a WITH query, or be one's only reader.
WITH w AS MATERIALIZED (TABLE rung)
SELECT n, currval('pulls') FROM rung r WHERE EXISTS (SELECT FROM (SELECT n, nextval('pulls') FROM w) p WHERE p.n > r.n) LIMIT 2;
-- => 1|69
-- => 2|70
WITH w AS MATERIALIZED (TABLE rung)
SELECT n, currval('pulls') FROM rung r
WHERE EXISTS (SELECT FROM (SELECT n, nextval('pulls') FROM rung WHERE n > (SELECT min(n) FROM w)) p WHERE p.n > r.n) LIMIT 2;
-- => 1|71
-- => 2|72
WITH w AS (SELECT n, nextval('pulls') FROM rung) SELECT concat(n >= ALL (SELECT n FROM w), ' at ', currval('pulls')) FROM rung LIMIT 2;
-- => f at 74
-- => f at 75
-- A statement that writes does the same.
CREATE TABLE step AS SELECT n, 0::bigint AS d FROM rung WHERE n < 5;
-- => SELECT 4
UPDATE step s SET d = currval('pulls') WHERE n < 3 AND EXISTS (SELECT FROM pulled p WHERE p.n > s.n) RETURNING *;
-- => 1|77
-- => 2|78
-- => UPDATE 2
UPDATE step SET d = currval('pulls') WHERE n < 3 AND n < ANY (SELECT n FROM pulled) RETURNING *;
-- => 1|80
-- => 2|81
-- => UPDATE 2
INSERT INTO step VALUES (5, 0) RETURNING n > ALL (SELECT n FROM pulled), currval('pulls');
-- => f|86
-- => INSERT 0 1
-- So does a search within another that starts again for each outer row.
ALTER SEQUENCE pulls RESTART;
SELECT (SELECT count(*) FILTER (WHERE r.n >= ALL (SELECT n FROM pulled p WHERE n >= o.n AND NOT p.n >= ALL (SELECT n FROM pulled)))
    FROM rung r WHERE r.n <= o.n)
FROM rung o LIMIT 3;
-- => 0
-- => 0
-- => 0
SELECT currval('pulls');
-- => 11
SELECT (SELECT count(*) FILTER (WHERE r.n >= ALL (SELECT n FROM pulled p WHERE NOT p.n >= ALL (SELECT n FROM pulled WHERE n > o.n)))
    FROM rung r WHERE r.n <= o.n)
FROM rung o LIMIT 3;
-- => 0
-- => 0
-- => 0
SELECT currval('pulls');
-- => 26
-- And one that reads a correlated WITH query.
SELECT (WITH w AS MATERIALIZED (SELECT n FROM rung WHERE n >= o.n)
    SELECT count(*) FILTER (WHERE r.n >= ALL (SELECT n + 0 * nextval('pulls') FROM w LIMIT 9)) FROM rung r WHERE r.n <= 3)
FROM rung o LIMIT 3;
-- => 0
-- => 0
-- => 0
SELECT currval('pulls');
-- => 35
SELECT (WITH w AS MATERIALIZED (SELECT n FROM rung WHERE n >= o.n)
    SELECT count(*) FROM rung r WHERE r.n <= 3 AND EXISTS (SELECT FROM (SELECT n, nextval('pulls') FROM w) p WHERE p.n > r.n))
FROM rung o LIMIT 3;
-- => 3
-- => 3
-- => 3
SELECT currval('pulls');
-- => 44
SELECT (WITH w AS MATERIALIZED (SELECT n FROM rung WHERE n >= o.n)
    SELECT count(*) FILTER (WHERE r.n >= ALL (SELECT n FROM w WHERE NOT w.n >= ALL (SELECT n FROM pulled))) FROM rung r WHERE r.n <= o.n)
FROM rung o LIMIT 3;
-- => 0
-- => 0
-- => 0
SELECT currval('pulls');
-- => 49
SELECT (SELECT sum((WITH w AS (SELECT * FROM pulled WHERE n >= o.n) SELECT n FROM w WHERE n > r.n LIMIT 1))
    FROM rung r WHERE r.n <= 3)
FROM rung o LIMIT 3;
-- => 9
-- => 9
-- => 10
SELECT currval('pulls');
-- => 58
-- A subquery with nothing volatile of its own stops early too, if a search within it would go on.
SELECT n >= ALL (SELECT n FROM rung p WHERE EXISTS (SELECT FROM pulled WHERE n > p.n)) FROM rung LIMIT 2;
-- => f
-- => f
SELECT currval('pulls');
-- => 62
ALTER SEQUENCE pulls RESTART;
SELECT (WITH w AS MATERIALIZED (SELECT generate_series(1, t.n) AS i)
    SELECT count(*) FROM rung u WHERE n = 5 AND EXISTS (SELECT FROM (SELECT i, nextval('pulls') FROM w) d WHERE d.i < u.n))
FROM rung t WHERE n = 5;
-- => 1
SELECT currval('pulls');
-- => 1
