-- A star in a row stands for its columns.
CREATE TABLE t (id int PRIMARY KEY, a int, s text);
INSERT INTO t VALUES (1, -1, 'a'), (2, 5, NULL);
-- => INSERT 0 2
SELECT ROW(t.*), ROW(0, t.*), (t.*, 0), ROW((t).*), ROW(t) FROM t ORDER BY id;
-- => (1,-1,a)|(0,1,-1,a)|(1,-1,a,0)|(1,-1,a)|("(1,-1,a)")
-- => (2,5,)|(0,2,5,)|(2,5,,0)|(2,5,)|("(2,5,)")
SELECT ROW(t.*) IS NOT NULL, ROW(t.*) = ROW(t.*), t = t FROM t WHERE id = 2;
-- => f|NULL|t
SELECT v.* FROM t, LATERAL (VALUES (t.*), (0, 0, '')) v WHERE id = 1;
-- => 1|-1|a
-- => 0|0|
INSERT INTO t VALUES (1, 7, 'b') ON CONFLICT (id) DO UPDATE SET (id, a, s) = ROW(excluded.*) RETURNING *;
-- => 1|7|b
-- => INSERT 0 1
UPDATE t SET (s, a) = (v.*, 8) FROM (VALUES ('c')) v WHERE id = 1 RETURNING t.*;
-- => 1|8|c
-- => UPDATE 1

-- Whole rows are equal even with NULLs in them, whatever their columns are called.
CREATE TABLE f (f1 int, f2 int);
INSERT INTO f VALUES (1, NULL);
-- => INSERT 0 1
SELECT count(*) FROM f a JOIN f b ON a = b;
-- => 1

-- Sets expand after DISTINCT ON and the sort, unless those need one of them.
SELECT DISTINCT ON (a) a, unnest(ARRAY[7, 8]) + 1 FROM (VALUES (1, 1), (1, 2)) v (a, b) ORDER BY a, b;
-- => 1|8
-- => 1|9
SELECT DISTINCT ON (g) generate_series(1, 2) g, unnest(ARRAY[7, 8, 9]) FROM t ORDER BY g;
-- => 1|7
-- => 2|8
-- => NULL|9
SELECT id, generate_series(1, 2) FROM t ORDER BY id DESC LIMIT 3;
-- => 2|1
-- => 2|2
-- => 1|1

-- Volatile calls that are spelled alike are still two calls.
CREATE SEQUENCE s;
SELECT array_agg(nextval('s')), array_agg(nextval('s')) FROM t;
-- => {1,3}|{2,4}
SELECT max(nextval('s')) OVER () = max(nextval('s')) OVER () FROM f;
-- => f
SELECT unnest(ARRAY[nextval('s')]), unnest(ARRAY[nextval('s')]);
-- => 7|8
SELECT array_agg(nextval('s') ORDER BY nextval('s') DESC) FROM t;
-- => {10,9}

-- A query's row is computed before the defaults, and RETURNING before the next row.
CREATE TABLE line (id serial PRIMARY KEY, n bigint, m bigint);
INSERT INTO line (n) SELECT lastval() RETURNING *;
-- => 1|10|NULL
-- => INSERT 0 1
INSERT INTO line (n) VALUES (lastval()) RETURNING *;
-- => 2|2|NULL
-- => INSERT 0 1
INSERT INTO line (m, n) SELECT nextval('s'), nextval('s') RETURNING *;
-- => 3|12|11
-- => INSERT 0 1
UPDATE line SET m = nextval('s'), n = nextval('s') WHERE id = 1 RETURNING *;
-- => 1|13|14
-- => UPDATE 1
WITH made AS (INSERT INTO line (n) SELECT generate_series(1, 40) RETURNING id, currval('line_id_seq') AS drawn)
SELECT count(*) FROM made WHERE id <> drawn;
-- => 0
WITH made AS (INSERT INTO line (n) SELECT generate_series(1, 40) RETURNING id)
SELECT count(*) FROM made WHERE id <> lastval();
-- => 0

-- Of two writes to a row in one statement, the first stands.
WITH x AS (INSERT INTO t VALUES (1, 0) ON CONFLICT (id) DO UPDATE SET a = 5 RETURNING a)
INSERT INTO t VALUES (1, 0) ON CONFLICT (id) DO UPDATE SET a = (SELECT a + 100 FROM x);
-- => INSERT 0 0
SELECT a FROM t WHERE id = 1;
-- => 5

-- An arbiter's condition only has to imply the index's predicate.
CREATE TABLE p (a int, b int, c bool);
CREATE UNIQUE INDEX ON p (b) WHERE a > 0 AND a <> 9;
INSERT INTO p VALUES (5, 1) ON CONFLICT (b) WHERE a > 1 AND 8 >= a DO NOTHING;
-- => INSERT 0 1
INSERT INTO p VALUES (5, 1) ON CONFLICT (b) WHERE a IN (1, 2) OR a > 4 + 5 DO NOTHING;
-- => INSERT 0 0
INSERT INTO p VALUES (5, 1) ON CONFLICT (b) WHERE NOT (a < 10) DO NOTHING;
-- => INSERT 0 0
INSERT INTO p VALUES (5, 1) ON CONFLICT (b) WHERE a >= 0 AND a < 9 DO NOTHING;
-- => ERROR:  42P10
INSERT INTO p VALUES (5, 1) ON CONFLICT (b) WHERE a >= 9 DO NOTHING;
-- => ERROR:  42P10
INSERT INTO p VALUES (5, 1) ON CONFLICT (b) WHERE a = 1 OR c DO NOTHING;
-- => ERROR:  42P10

-- An index on a timestamp finds a timestamptz in any zone, and where clocks change.
CREATE TABLE e (at timestamp PRIMARY KEY);
INSERT INTO e VALUES ('2011-12-29 23:00'), ('2011-12-30 12:00'), ('2011-12-31 01:00'), ('2030-01-01 12:00');
-- => INSERT 0 4
SET TIME ZONE 100;
SELECT count(*) FROM e WHERE at = timestamptz '2030-01-01 12:00';
-- => 1
SET TIME ZONE 'Pacific/Apia';
SELECT at FROM e WHERE timestamptz '2011-12-31 06:00' < at::timestamptz ORDER BY at;
-- => 2011-12-30 12:00:00
-- => 2030-01-01 12:00:00
SELECT count(*) FROM e WHERE at <= timestamptz '294276-12-31 23:00+00';
-- => 4
RESET TIME ZONE;

-- A relation's name is at hand wherever it is spelled.
CREATE TABLE c (x int CHECK (tableoid::regclass::text <> 'c' OR x > 0));
INSERT INTO c VALUES (0);
-- => ERROR:  23514
COPY c FROM STDIN;
0
\.
-- => ERROR:  23514
INSERT INTO c VALUES (1);
-- => INSERT 0 1
ALTER TABLE c ADD CHECK (tableoid::regclass::text <> 'c');
-- => ERROR:  23514

-- An aggregate has no place outside a query.
CREATE TABLE bad (x int CHECK (sum(x) > 0));
-- => ERROR:  42803
CREATE INDEX ON t ((max(a)));
-- => ERROR:  42803
ALTER TABLE t ALTER a TYPE bigint USING sum(a);
-- => ERROR:  42803

-- A new label can be used once it is committed.
CREATE TYPE mood AS ENUM ('a');
BEGIN;
ALTER TYPE mood ADD VALUE 'b';
SELECT enum_first(NULL::mood), 'a'::mood;
-- => a|a
SAVEPOINT p;
SELECT 'b'::mood;
-- => ERROR:  55P04
ROLLBACK TO p;
SELECT enum_range(NULL::mood);
-- => ERROR:  55P04
ROLLBACK TO p;
COMMIT;
SELECT 'b'::mood;
-- => b

SELECT trim_scale(variance(x) * 1e1000) FROM (VALUES (0), (3e-500), (-3e-500), (4e-500 - 1e-16383), (1e-16383 - 4e-500)) v (x);
-- => 12

-- A whole row has its table's names, and a join's alias hides the names within it.
SELECT t, row_to_json(t), (t).y, f1(ROW(3)) FROM f t (x, y);
-- => (1,)|{"f1":1,"f2":null}|NULL|3
SELECT count(*) FROM f x JOIN (t x CROSS JOIN f y) j ON x.f1 = j.id;
-- => 1
SELECT FROM t JOIN t u USING (id) AS j FOR UPDATE OF j;
-- => ERROR:  0A000
SELECT DISTINCT ON (f1) f1, generate_series(1, 3) FROM f;
-- => 1|1
SELECT FROM t ORDER BY id FETCH FIRST 1 ROW WITH TIES FOR UPDATE SKIP LOCKED;
-- => ERROR:  42601
SELECT ROW() = ROW();
-- => ERROR:  0A000
SELECT ('[1]'::jsonb)[0.0];
-- => ERROR:  42804
SELECT x, count(*) OVER (ORDER BY x RANGE BETWEEN float8 'inf' PRECEDING AND float8 'inf' PRECEDING)
FROM unnest('{-inf,1,inf,nan}'::float8[]) x;
-- => -Infinity|1
-- => 1|1
-- => Infinity|3
-- => NaN|1
SELECT count(*) OVER (ORDER BY 1.0 RANGE numeric 'NaN' PRECEDING);
-- => ERROR:  22013
SELECT has_column_privilege('pg_class', 2::int2, 'select');
-- => t
SELECT 1 FROM t WINDOW unused AS (ORDER BY count(*));
-- => 1
SELECT (f).f1 FROM f GROUP BY f1;
-- => 1
SELECT (SELECT tableoid::regclass) FROM pg_am LIMIT 1;
-- => pg_am
SET my."bad-name" = 1;
-- => ERROR:  42602
SELECT tableoid FROM t, f;
-- => ERROR:  42702
ALTER TABLE f ADD CHECK (ROW(f.*) IS NULL);
-- => ERROR:  23514
SELECT generate_series(1, count(*)) FROM f GROUP BY 1;
-- => ERROR:  42803
CREATE INDEX ON f ((ROW(f1, f2)));
-- => ERROR:  42P16
ALTER TABLE nowhere.f ADD x int;
-- => ERROR:  3F000
CREATE TABLE g (a int, b int GENERATED ALWAYS AS (a) STORED REFERENCES t ON UPDATE CASCADE);
-- => ERROR:  42601
CREATE TABLE g (a int NULL GENERATED ALWAYS AS IDENTITY);
-- => ERROR:  42601
CREATE TABLE g (a int GENERATED ALWAYS AS IDENTITY);
INSERT INTO g DEFAULT VALUES;
-- => INSERT 0 1
ALTER SEQUENCE g_a_seq OWNED BY NONE;
-- => ERROR:  0A000
DROP TABLE g;
SELECT lastval();
-- => ERROR:  55000
BEGIN;
SAVEPOINT p;
SET TRANSACTION READ ONLY;
RELEASE p;
SHOW transaction_read_only;
-- => off
COMMIT;

-- A new table is not its own source.
CREATE SCHEMA front;
SET search_path = front, public;
CREATE TABLE f AS TABLE f;
-- => SELECT 1
CREATE TABLE t (LIKE t);
SELECT *, (SELECT count(a) FROM t) FROM f;
-- => 1|NULL|0
DROP SCHEMA front CASCADE;

-- An aggregate or a window call that nothing reads is not computed, unless it is volatile.
CREATE TABLE sale (shop int, cents int, items int);
INSERT INTO sale VALUES (1, 500, 0);
-- => INSERT 0 1
CREATE VIEW takings AS SELECT shop, sum(cents) AS total, avg(cents / items) AS each FROM sale GROUP BY shop;
SELECT shop, total FROM takings;
-- => 1|500
SELECT count(*) FROM takings;
-- => 1
SELECT shop FROM takings WHERE each > 0;
-- => ERROR:  22012
SELECT count(*) FROM (SELECT sum(cents / items) FROM sale WHERE shop = 2) s;
-- => 1
SELECT shop FROM (SELECT shop, sum(cents / items) OVER () FROM sale) s;
-- => 1
CREATE SEQUENCE unread_draws;
SELECT count(*) FROM (SELECT sum(nextval('unread_draws')) FROM sale) s;
-- => 1
SELECT count(*) FROM (SELECT sum(nextval('unread_draws')) OVER () FROM sale) s;
-- => 1
SELECT currval('unread_draws');
-- => 2
