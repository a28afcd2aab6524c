-- How a query finds and calls users' functions.
CREATE TABLE log (n serial PRIMARY KEY, note text);
CREATE FUNCTION note(what text) RETURNS text LANGUAGE plpgsql AS $$ BEGIN INSERT INTO log (note) VALUES (what); RETURN what; END $$;
CREATE FUNCTION notes() RETURNS text LANGUAGE sql AS $$ WITH gone AS (DELETE FROM log RETURNING *) SELECT string_agg(note, ' ' ORDER BY n) FROM gone $$;
-- Overloads.
CREATE FUNCTION kind(int) RETURNS text LANGUAGE sql AS $$ SELECT 'int' $$;
CREATE FUNCTION kind(numeric) RETURNS text LANGUAGE sql AS $$ SELECT 'numeric' $$;
CREATE FUNCTION kind(text) RETURNS text LANGUAGE sql AS $$ SELECT 'text' $$;
SELECT kind(1), kind(1.0), kind('1'), kind(NULL), kind(1::bigint), kind('x'::varchar);
-- => int|numeric|text|text|numeric|text
SELECT kind(1::smallint);
-- => ERROR:  42725
SELECT kind(true);
-- => ERROR:  42883
SELECT kind();
-- => ERROR:  42883
SELECT kind(DISTINCT 1);
-- => ERROR:  42809
SELECT kind(1) OVER ();
-- => ERROR:  42809
SELECT nowhere.kind(1);
-- => ERROR:  3F000
SELECT public.nothing(1);
-- => ERROR:  42883
-- Built-in functions compete, and come first unless the search path says otherwise.
CREATE FUNCTION lower(int) RETURNS text LANGUAGE sql AS $$ SELECT 'mine for int' $$;
CREATE FUNCTION lower(text) RETURNS text LANGUAGE sql AS $$ SELECT 'mine for text' $$;
CREATE FUNCTION max(int, int) RETURNS int LANGUAGE sql AS $$ SELECT greatest($1, $2) $$;
SELECT lower(1), lower('A'::text), public.lower('A'), pg_catalog.lower('A'::text), max(max(n), 2) FROM generate_series(1, 3) n;
-- => mine for int|a|mine for text|a|3
CREATE SCHEMA first_look;
CREATE FUNCTION first_look.kind(int, int DEFAULT 0) RETURNS text LANGUAGE sql AS $$ SELECT 'first' $$;
SET search_path = first_look, public, pg_catalog;
SELECT lower('A'::text), kind(1), kind(1.0);
-- => mine for text|first|numeric
RESET search_path;
DROP SCHEMA first_look CASCADE;
-- Defaults, names and VARIADIC.
CREATE FUNCTION fee(amount int, rate int DEFAULT 2.0, label text DEFAULT note('default')) RETURNS text LANGUAGE sql AS $$ SELECT amount * rate || label $$;
SELECT fee(1), fee(1, 3), fee(1, label => 'x'), fee(label := 'y', rate => 5, amount => 2), notes();
-- => 2default|3default|2x|10y|default default
SELECT fee(rate => 1);
-- => ERROR:  42883
SELECT fee(1, amount => 1);
-- => ERROR:  42883
SELECT fee(amount => 1, amount => 2);
-- => ERROR:  42601
SELECT fee(1, other => 1);
-- => ERROR:  42883
CREATE FUNCTION fee(amount int) RETURNS text LANGUAGE sql AS $$ SELECT 'short' $$;
SELECT fee(1);
-- => ERROR:  42725
CREATE FUNCTION total(first int, VARIADIC rest int[]) RETURNS text LANGUAGE sql AS $$ SELECT first || ':' || rest::text $$;
CREATE FUNCTION total(int, int, int) RETURNS text LANGUAGE sql AS $$ SELECT 'three' $$;
SELECT total(1, 2), total(1, 2, 3), total(1, 2, '3', NULL), total(1, VARIADIC ARRAY[2, 3]), total(1, VARIADIC '{}'), total(first => 1, VARIADIC rest => '{4}');
-- => 1:{2}|three|1:{2,3,NULL}|1:{2,3}|1:{}|1:{4}
SELECT total(1);
-- => ERROR:  42883
SELECT total(1, ARRAY[2]);
-- => ERROR:  42883
SELECT total(1, VARIADIC 2);
-- => ERROR:  42883
SELECT total(first => 1, rest => '{4}');
-- => ERROR:  42883
SELECT total(VARIADIC '{1}', 2);
-- => ERROR:  42601
-- Polymorphic types.
CREATE FUNCTION pair(a anyelement, b anyelement, OUT head anyelement, OUT anyarray) LANGUAGE sql AS $$ SELECT a, ARRAY[a, b] $$;
SELECT pair(1, 2), (pair('a'::text, 'b')).column2, pg_typeof((pair(1.5, NULL)).head);
-- => (1,"{1,2}")|{a,b}|numeric
SELECT pair(1, 1.5);
-- => ERROR:  42883
SELECT pair('a', 'b');
-- => ERROR:  42804
CREATE FUNCTION widest(VARIADIC anycompatiblearray) RETURNS anycompatible LANGUAGE sql AS $$ SELECT max(it) FROM unnest($1) it $$;
SELECT widest(1, 2.5, 2::bigint), widest('a', 'b'), pg_typeof(widest(1, 2::bigint));
-- => 2.5|b|bigint
-- A strict function isn't called with NULL, and a branch that isn't taken calls nothing.
CREATE FUNCTION sure(text) RETURNS text STRICT LANGUAGE plpgsql AS $$ BEGIN RETURN note($1); END $$;
SELECT sure(x), coalesce(x, note('else')), CASE WHEN x IS NULL THEN note('then') END FROM (VALUES ('a'), (NULL)) v (x);
-- => a|a|NULL
-- => NULL|else|then
SELECT notes();
-- => a else then
-- Sets and rows in FROM.
CREATE TABLE account (id int PRIMARY KEY, gone int, balance numeric(8, 2));
ALTER TABLE account DROP gone;
INSERT INTO account SELECT n, n * 10 FROM generate_series(1, 3) n;
-- => INSERT 0 3
CREATE FUNCTION upto(top int) RETURNS SETOF int STRICT LANGUAGE plpgsql AS $$ BEGIN FOR n IN 1..top LOOP RETURN NEXT n; END LOOP; END $$;
CREATE FUNCTION richer(than numeric) RETURNS SETOF account STABLE LANGUAGE sql AS $$ SELECT * FROM account WHERE balance > than ORDER BY id $$;
CREATE FUNCTION find(int) RETURNS account STABLE LANGUAGE sql AS $$ SELECT * FROM account WHERE id = $1 $$;
CREATE FUNCTION halves(n int) RETURNS TABLE (low int, high int) LANGUAGE sql AS $$ SELECT k, n - k FROM upto(n / 2) k $$;
CREATE FUNCTION only_one(OUT answer int) LANGUAGE sql AS $$ SELECT 42 $$;
CREATE FUNCTION anything() RETURNS SETOF record LANGUAGE sql AS $$ SELECT 1, 'x'::text $$;
SELECT upto, * FROM upto(2);
-- => 1|1
-- => 2|2
SELECT * FROM upto(NULL);
SELECT r, pg_typeof(r), r.id FROM richer(15) r;
-- => (2,20.00)|account|2
-- => (3,30.00)|account|3
SELECT * FROM richer(15) WITH ORDINALITY r (a, b, c);
-- => 2|20.00|1
-- => 3|30.00|2
SELECT a.id, h.* FROM account a LEFT JOIN LATERAL halves(a.id) h ON true ORDER BY 1;
-- => 1|NULL|NULL
-- => 2|1|1
-- => 3|1|2
SELECT *, f, pg_typeof(f) FROM find(9) f;
-- => NULL|NULL|(,)|account
SELECT f.*, f FROM find(1) WITH ORDINALITY f;
-- => 1|10.00|1|(1,10.00,1)
SELECT answer, o FROM only_one() o;
-- => 42|42
SELECT * FROM unnest(ARRAY[find(1), find(2)]);
-- => 1|10.00
-- => 2|20.00
SELECT * FROM anything() AS (a int, b text);
-- => 1|x
SELECT * FROM anything();
-- => ERROR:  42601
SELECT * FROM anything() AS (a int, a text);
-- => ERROR:  42701
SELECT * FROM upto(1) AS (a int);
-- => ERROR:  42601
SELECT * FROM halves(1) AS (a int, b int);
-- => ERROR:  42601
-- Sets in the select list advance together.
SELECT upto(3), generate_series(1, 2), halves(2);
-- => 1|1|(1,1)
-- => 2|2|NULL
-- => 3|NULL|NULL
SELECT upto(upto(2)), (richer(25)).*;
-- => 1|3|30.00
-- => 1|NULL|NULL
-- => 2|NULL|NULL
SELECT 1 WHERE upto(1) = 1;
-- => ERROR:  0A000
SELECT sum(upto(1));
-- => ERROR:  0A000
-- How often, and in which order, a volatile function runs.
SELECT count(*) FROM (SELECT note('unread') FROM account) s;
-- => 3
SELECT count(*) FROM account, note('from');
-- => 3
SELECT count(*) FROM account WHERE (SELECT note('sub')) > '';
-- => 3
SELECT note(id::text) FROM account ORDER BY balance DESC LIMIT 2;
-- => 3
-- => 2
SELECT x, x FROM (SELECT note('twice') x) s WHERE x > '';
-- => twice|twice
SELECT count(*) FROM account WHERE id = length(note('k'));
-- => 1
SELECT notes();
-- => unread unread unread from sub 3 2 twice k k k
SELECT count(*) FROM generate_series(1, 2) a, generate_series(1, 3) b WHERE note('a' || a) > '';
-- => 6
SELECT count(*) FROM account a LEFT JOIN generate_series(1, 3) b ON true WHERE note('left' || id) > '';
-- => 9
SELECT 1 WHERE note('never') > '' AND false;
SELECT notes();
-- => a1 a2 left1 left2 left3
-- A stable function sees what its statement sees, and a volatile one the statement's own writes too.
CREATE FUNCTION then_sum() RETURNS numeric STABLE LANGUAGE plpgsql AS $$ BEGIN RETURN (SELECT sum(balance) FROM account); END $$;
CREATE FUNCTION now_sum() RETURNS numeric LANGUAGE plpgsql AS $$ BEGIN RETURN (SELECT sum(balance) FROM account); END $$;
UPDATE account SET balance = balance + 1 RETURNING then_sum(), now_sum();
-- => 60.00|61.00
-- => 60.00|62.00
-- => 60.00|63.00
-- => UPDATE 3
UPDATE account SET balance = balance + 1 WHERE id = 1 RETURNING then_sum(), now_sum();
-- => 63.00|64.00
-- => UPDATE 1
-- So a long insert doesn't write in batches.
CREATE TABLE seen (id int PRIMARY KEY, earlier bigint);
CREATE FUNCTION seen_so_far() RETURNS bigint LANGUAGE sql AS $$ SELECT count(*) FROM seen $$;
INSERT INTO seen SELECT n, seen_so_far() FROM generate_series(0, 99) n;
-- => INSERT 0 100
ALTER TABLE seen ALTER earlier SET DEFAULT seen_so_far();
COPY seen (id) FROM STDIN;
100
101
\.
-- => COPY 2
SELECT count(*) FROM seen WHERE id = earlier;
-- => 102
-- A row that a function has changed is neither skipped nor overwritten.
CREATE FUNCTION bump(int) RETURNS int LANGUAGE sql AS $$ UPDATE account SET balance = balance + 100 WHERE id = $1 RETURNING 0 $$;
UPDATE account SET balance = bump(id);
-- => ERROR:  27000
UPDATE account SET balance = bump(1) WHERE id = 1;
-- => ERROR:  27000
DELETE FROM account WHERE bump(id + 1) = 0 OR true;
-- => DELETE 3
-- One that the statement itself has changed is skipped, even between two calls.
UPDATE account SET balance = balance + length(note('x')) FROM generate_series(1, 2);
-- => UPDATE 0
SELECT * FROM account ORDER BY id;
-- A check runs before its row is written.
CREATE TABLE seat (id int PRIMARY KEY, holder text);
CREATE FUNCTION is_free(text) RETURNS bool LANGUAGE sql AS $$ SELECT NOT EXISTS (SELECT FROM seat WHERE holder = $1) $$;
ALTER TABLE seat ADD CHECK (is_free(holder));
INSERT INTO seat VALUES (1, 'ann'), (2, 'bob');
-- => INSERT 0 2
INSERT INTO seat VALUES (3, 'cy'), (4, 'cy');
-- => ERROR:  23514
UPDATE seat SET holder = 'cy' WHERE id = 1;
-- => UPDATE 1
UPDATE seat SET holder = 'bob' WHERE id = 1;
-- => ERROR:  23514
-- A new check may read its own table.
ALTER TABLE seat ADD CHECK (NOT is_free(holder));
-- Indexes and generated columns.
CREATE FUNCTION tidy(text) RETURNS text IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN RETURN upper(trim($1)); END $$;
CREATE FUNCTION is_live(int) RETURNS bool IMMUTABLE LANGUAGE sql AS $$ SELECT 10 / $1 > 1 $$;
CREATE TABLE job (id int PRIMARY KEY, name text, state int, shown text GENERATED ALWAYS AS (tidy(name)) STORED);
INSERT INTO job VALUES (1, 'a', 1), (2, ' A', 9);
-- => INSERT 0 2
CREATE INDEX ON job (note(name));
-- => ERROR:  42P17
CREATE INDEX ON job (id) WHERE then_sum() > 0;
-- => ERROR:  42P17
CREATE UNIQUE INDEX ON job (tidy(name));
-- => ERROR:  23505
CREATE UNIQUE INDEX ON job (tidy(name)) WHERE is_live(state);
CREATE INDEX CONCURRENTLY ON job (tidy(name || 'x'));
INSERT INTO job VALUES (3, 'a ', 2);
-- => ERROR:  23505
INSERT INTO job VALUES (3, 'b', 0);
-- => ERROR:  22012
INSERT INTO job VALUES (3, 'a ', 2) ON CONFLICT (tidy(name)) WHERE is_live(state) DO UPDATE SET name = 'c' RETURNING *;
-- => 1|c|1|C
-- => INSERT 0 1
INSERT INTO job VALUES (3, 'a ', 2) ON CONFLICT (tidy(name)) DO NOTHING;
-- => ERROR:  42P10
INSERT INTO job SELECT n, 'n' || n, 1 FROM generate_series(10, 60) n;
-- => INSERT 0 51
UPDATE job SET id = id + 100, state = 1 WHERE id < 3;
-- => UPDATE 2
DELETE FROM job WHERE id BETWEEN 11 AND 60;
-- => DELETE 50
SELECT * FROM job WHERE tidy(name) IN ('A', 'C', 'N10', 'N11') AND is_live(state) ORDER BY id;
-- => 10|n10|1|N10
-- => 101|c|1|C
-- => 102| A|1|A
-- A definition keeps the function that it named, whatever comes later.
CREATE VIEW shown AS SELECT kind(id::bigint), abs(id::smallint), h.low FROM account, halves(id) h;
CREATE FUNCTION kind(bigint) RETURNS text LANGUAGE sql AS $$ SELECT 'bigint' $$;
ALTER FUNCTION halves RENAME TO parts;
SELECT *, kind(1::bigint) FROM shown ORDER BY 2;
-- Procedures.
CREATE PROCEDURE split(total int, OUT half int, INOUT rest int DEFAULT 0) LANGUAGE plpgsql AS $$ BEGIN half := total / 2; rest := rest + total % 2; END $$;
CREATE PROCEDURE quiet() LANGUAGE sql AS $$ SELECT note('quiet') $$;
CALL split(5, NULL);
-- => 2|1
CALL split(rest => 10, half => NULL, total => 5);
-- => 2|11
CALL split(5);
-- => ERROR:  42883
CALL quiet();
SELECT quiet();
-- => ERROR:  42809
CALL note('x');
-- => ERROR:  42809
CALL split((SELECT 1), NULL);
-- => ERROR:  0A000
-- A read-only transaction can't write through a function.
BEGIN READ ONLY;
SELECT then_sum();
-- => NULL
SELECT note('x');
-- => ERROR:  25006
ROLLBACK;
-- The caller needs EXECUTE, even through a view, and even for no rows.
CREATE ROLE calls_guest;
GRANT ALL ON shown, job TO calls_guest;
REVOKE EXECUTE ON FUNCTION kind(numeric), tidy FROM PUBLIC;
SET ROLE calls_guest;
SELECT kind(1);
-- => int
SELECT kind(1.0);
-- => ERROR:  42501
SELECT * FROM shown;
-- => ERROR:  42501
SELECT kind(id::numeric) FROM job WHERE id = 0;
-- => ERROR:  42501
SELECT count(*) FROM job;
-- => 3
INSERT INTO job VALUES (7, 'z', 1);
-- => ERROR:  42501
RESET ROLE;
DROP VIEW shown;
DROP TABLE job;
DROP ROLE calls_guest;
