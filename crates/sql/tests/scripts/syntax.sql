-- An operator takes in neither a trailing sign nor a comment.
CREATE TABLE t (id int PRIMARY KEY, a int CHECK (a>=-100), s text);
INSERT INTO t VALUES (1,-1,'a'),(2,5,NULL);
-- => INSERT 0 2
SELECT count(*) FILTER (WHERE a>-1), count(*) FILTER (WHERE a<>-1), count(*) FILTER (WHERE a!=5), 2*-3, 2+-+-3 FROM t;
-- => 1|1|1|-6|5
SELECT 2>/* a /* nested */ note */1, 2<--note
3;
-- => t|t
SELECT '[1,2]'::jsonb->>-1;
-- => 2
SELECT 5 %-2;
-- => ERROR:  42883
SELECT 1 == 1;
-- => ERROR:  42883

-- Numbers.
SELECT 1.e1, .5, 1e-2, 1., -2147483648, pg_typeof(-2147483648), pg_typeof(-(2147483648)), - - 1;
-- => 10|0.5|0.01|1|-2147483648|integer|integer|1
SELECT 1_000;
-- => ERROR:  42601
SELECT 0x10;
-- => ERROR:  42601
SELECT 1e;
-- => ERROR:  42601
SELECT 1..2;
-- => ERROR:  42601

-- Strings and names.
SELECT 'a''b', E'a\'b\x41\101\u00e9\uD83D\uDE00\q', $$a'b$$, $x$a$$b$x$, N'a ' = 'a', 'a\b';
-- => a'b|a'bAAé😀q|a'b|a$$b|t|a\b
SELECT 'a' -- note
  'b', E'\t'
  '\x41' = E'\tA';
-- => ab|t
SELECT 'a' 'b';
-- => ERROR:  42601
SELECT U&'d\0061t\+000061\\', U&'!0061!!' UESCAPE '!', U&"\0061" FROM t WHERE id = 1;
-- => data\|a!|-1
SELECT E'\xff';
-- => ERROR:  22021
SELECT E'\0';
-- => ERROR:  22021
SELECT E'\u12';
-- => ERROR:  22025
SELECT E'\uD83D';
-- => ERROR:  42601
SELECT U&'\12';
-- => ERROR:  42601
SELECT 1 AS "";
-- => ERROR:  42601
SELECT a$1, É FROM (SELECT 1 AS a$1, 2 AS "É") x;
-- => 1|2
SELECT aaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaab FROM (SELECT 1 AS aaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaac) x;
-- => 1

-- Precedence.
SELECT -2 ^ 2, 2 ^ 3 ^ 2, ~ 1 + 2, @ -3 - 4, 2 * ~ 1 + 1, |/ 9 + 7, 1 | 2 + 4, 1 << 2 & 4, -1::text::int;
-- => 4|64|-4|7|-6|4|7|4|-1
SELECT 'a' ~ 'a' || 'b', 'ab' LIKE 'a' || 'b', 'a' ~~ 'a' = true, 1 OPERATOR(pg_catalog.*) 2 + 3;
-- => trueb|t|t|5
SELECT 1 = 1 IS NULL, NOT 1 = 2, true = NOT false AND false, 1 IS NULL = false, 1 ISNULL IS NOT NULL, NOT EXISTS (SELECT) IS NULL;
-- => f|t|f|t|t|t
SELECT 1 BETWEEN 0 AND 2 AND false, 1 IN (1) = true, 1 = ANY ('{1}') = true, 2 BETWEEN SYMMETRIC 3 AND 1, true BETWEEN 1 < 0 AND true;
-- => f|t|t|t|t
SELECT 1 IS DISTINCT FROM 2 AND false, '2020-01-01'::timestamp AT TIME ZONE 'utc' + '1 day' > '2020-01-01';
-- => f|t
SELECT 1 < 2 = true;
-- => ERROR:  42601
SELECT 'a' LIKE 'a' LIKE 'a';
-- => ERROR:  42601
SELECT 1 IS DISTINCT FROM 2 IS NULL;
-- => ERROR:  42601
SELECT 1 NOT NULL;
-- => ERROR:  42601
CREATE TABLE d (at timestamp DEFAULT now() AT TIME ZONE 'utc');
-- => ERROR:  42601
CREATE TABLE d (a int DEFAULT 1 + 2 NOT NULL, b bool DEFAULT 1 IS DISTINCT FROM 2 NULL, c text DEFAULT 'x' COLLATE "C");
INSERT INTO d DEFAULT VALUES RETURNING *;
-- => 3|t|x
-- => INSERT 0 1

-- Keywords as names.
CREATE TABLE words (time int, values int, position int, between int, exists int, row int, interval int, double int, operator int, if int);
INSERT INTO words (values, time, between) VALUES (1, 2, 3);
-- => INSERT 0 1
SELECT (values), time + 1, position, between BETWEEN between AND between, exists, row, interval, double, operator, words.if FROM words;
-- => 1|3|NULL|t|NULL|NULL|NULL|NULL|NULL|NULL
SELECT x.select, x.and, x.is, x.left FROM (SELECT 1 select, 2 and, 3 is, 4 left) x;
-- => 1|2|3|4
SELECT 1 year;
-- => ERROR:  42601
SELECT left FROM t;
-- => ERROR:  42601
CREATE TABLE w (left int);
-- => ERROR:  42601
SELECT * FROM t user;
-- => ERROR:  42601
UPDATE t set SET a = 1;
-- => ERROR:  42601
UPDATE t AS set SET a = set.a WHERE false;
-- => UPDATE 0
WITH recursive AS (SELECT 1) TABLE recursive;
-- => 1

-- Parentheses around queries and joins.
SELECT ((SELECT 1) + 1), ((SELECT 1) UNION SELECT 1), 1 IN ((SELECT 1 UNION SELECT 2)), 1 IN ((SELECT 2), 1), (((SELECT ARRAY[7])))[1];
-- => 2|1|t|t|7
(((SELECT 2 UNION SELECT 1)) ORDER BY 1) LIMIT 1;
-- => 1
(SELECT 1 LIMIT 1) LIMIT 1;
-- => ERROR:  42601
SELECT 1 UNION SELECT 2 INTERSECT SELECT 3 EXCEPT SELECT 4;
-- => 1
SELECT count(*) FROM ((SELECT 1) a CROSS JOIN ((VALUES (1)) UNION VALUES (2)) b);
-- => 2
SELECT count(*) FROM t a LEFT JOIN t b JOIN t c ON c.id = b.id AND c.id = 1 ON a.id = b.id;
-- => 2
SELECT * FROM (t);
-- => ERROR:  42601
SELECT count(*) FROM ONLY (t), t * x;
-- => 4
SELECT * FROM coalesce(NULL, 1) a, CAST('2' AS int) b, LATERAL abs(a - b), make_interval(days => 1);
-- => 1|2|1|1 day

-- What may follow a select list.
CREATE TABLE r (a int PRIMARY KEY);
INSERT INTO r SELECT 1 ON CONFLICT DO NOTHING;
-- => INSERT 0 1
INSERT INTO r SELECT unnest(ARRAY[1, 2]) ON CONFLICT (a) DO NOTHING RETURNING a;
-- => 2
-- => INSERT 0 1
INSERT INTO r (SELECT 3) RETURNING a;
-- => 3
-- => INSERT 0 1
INSERT INTO r TABLE r ON CONFLICT (a) DO UPDATE SET a = DEFAULT WHERE false;
-- => INSERT 0 0
SELECT a FROM r ORDER BY a FOR UPDATE OF r SKIP LOCKED OFFSET 1 ROW FETCH NEXT +1 ROWS ONLY;
-- => 2
SELECT a INTO copied FROM r UNION SELECT 9;
-- => SELECT 4
SELECT (SELECT 1 INTO nested);
-- => ERROR:  42601
SELECT sum(a) OVER (ORDER BY a ROWS 1 PRECEDING EXCLUDE NO OTHERS) FROM r GROUP BY DISTINCT a, ();
-- => 1
-- => 3
-- => 5

-- Types, and functions with a syntax of their own.
SELECT 'abc'::national character varying(2), char 'abc', 'abc'::char, numeric(3, 1) '1.26', pg_catalog.int4 '1', '{1}'::int ARRAY[3];
-- => ab|abc|a|1.3|1|{1}
SELECT interval(1) '1.26 s', interval '1.26' second(1), interval '1:2' minute to second, timestamp(0) without time zone '2020-01-01 0:0:0.6';
-- => 00:00:01.3|00:00:01.3|00:01:02|2020-01-01 00:00:01
SELECT substring('hello' FOR 2), substring('hello' FOR 2 FROM 2), substring('hello' SIMILAR '%#"ll#"%' ESCAPE '#'), substring('hello', 4);
-- => he|el|ll|lo
SELECT trim(LEADING FROM ' a'), trim('x' FROM 'xax'), trim(TRAILING 'xax', 'x'), overlay('abc' PLACING 'x' FROM 2), position('b' IN 'a' || 'b');
-- => a|a|xa|axc|2
SELECT extract('YEAR' FROM date '2020-01-01'), (date '2020-01-01', date '2020-01-03') OVERLAPS (date '2020-01-02', interval '1 day');
-- => 2020|t
SELECT "coalesce"(1, 2);
-- => ERROR:  42883
SELECT current_date();
-- => ERROR:  42601

-- What tools send.
SET TIME ZONE INTERVAL '+05:30' HOUR TO MINUTE;
SELECT timestamptz '2020-01-01 00:00+00', current_setting('timezone');
-- => 2020-01-01 05:30:00+05:30|<+05:30>-05:30
SET TIME ZONE INTERVAL '-08:00';
SELECT timestamptz '2020-01-01 00:00+00', current_setting('timezone');
-- => 2019-12-31 16:00:00-08|<-08>+08
SET TIME ZONE INTERVAL '1 month';
-- => ERROR:  22023
SET TIME ZONE INTERVAL '1' DAY;
-- => ERROR:  42601
SET SESSION TIME ZONE 'UTC';
SET role TO DEFAULT;
SET NAMES;
SELECT relname, typname, typtype FROM pg_class c JOIN pg_type y ON y.oid = reltype AND typrelid = c.oid WHERE relname IN ('r', 'r_pkey');
-- => r|r|c
CREATE UNIQUE INDEX by_a ON t (a);
REINDEX INDEX CONCURRENTLY by_a;
REINDEX (CONCURRENTLY) TABLE t;
SELECT indexname FROM pg_indexes WHERE tablename = 't' ORDER BY 1;
-- => by_a
-- => t_pkey
INSERT INTO t VALUES (3, 5);
-- => ERROR:  23505
BEGIN;
REINDEX INDEX CONCURRENTLY by_a;
-- => ERROR:  25001
ROLLBACK;
DECLARE c SCROLL NO SCROLL CURSOR WITH HOLD FOR SELECT 1;
-- => ERROR:  42P11
DECLARE next CURSOR WITH HOLD FOR SELECT 1;
FETCH next;
-- => 1

-- What parses, and is wrong all the same.
CREATE VIEW v AS SELECT 1 INTO x;
-- => ERROR:  0A000
CREATE TABLE i (a int GENERATED ALWAYS AS IDENTITY NULL);
-- => ERROR:  42601
CREATE UNLOGGED VIEW v AS SELECT 1;
-- => ERROR:  42601
