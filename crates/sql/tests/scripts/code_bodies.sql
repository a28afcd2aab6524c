CREATE TABLE account (id int PRIMARY KEY, gone int, owner text, balance numeric(8,2));
ALTER TABLE account DROP gone;
INSERT INTO account VALUES (1, 'ann', 10), (2, 'bob', 20);
-- => INSERT 0 2

-- In plain SQL, the last statement's first row is the result, and a column hides a parameter.
CREATE FUNCTION credit(id int, amount numeric) RETURNS int LANGUAGE sql AS $$
    UPDATE account SET balance = balance + amount WHERE id = credit.id;
    SELECT balance FROM account WHERE id >= $1 ORDER BY id
$$;
SELECT credit(1, 0.6), credit(3, 1);
-- => 11|NULL
CREATE FUNCTION pair(OUT low int, a int, OUT high text, b int) LANGUAGE sql AS 'SELECT least($1, $2), greatest(a, b)';
SELECT pair(2, 1), * FROM pair(3, 4);
-- => (1,2)|3|4
CREATE FUNCTION owners() RETURNS SETOF text LANGUAGE sql AS 'UPDATE account SET owner = upper(owner) RETURNING owner';
SELECT * FROM owners() ORDER BY 1;
-- => ANN
-- => BOB
CREATE FUNCTION nothing() RETURNS void LANGUAGE sql AS '';
CREATE FUNCTION empty() RETURNS void LANGUAGE plpgsql AS 'BEGIN END';
SELECT nothing() IS NULL, empty() IS NULL;
-- => t|f

-- Bodies are checked when they are created, unless that is turned off.
CREATE FUNCTION bad() RETURNS int LANGUAGE sql AS 'SELECT now()';
-- => ERROR:  42P13
CREATE FUNCTION bad() RETURNS int LANGUAGE sql AS 'SELECT 1, 2';
-- => ERROR:  42P13
CREATE FUNCTION bad() RETURNS int LANGUAGE sql AS 'DELETE FROM account';
-- => ERROR:  42P13
CREATE FUNCTION bad() RETURNS int LANGUAGE sql AS 'SELECT k FROM later';
-- => ERROR:  42P01
CREATE FUNCTION bad() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN; END';
-- => ERROR:  42601
CREATE FUNCTION bad(OUT n int) LANGUAGE plpgsql AS 'BEGIN RETURN 1; END';
-- => ERROR:  42804
CREATE FUNCTION bad() RETURNS SETOF int LANGUAGE plpgsql AS 'BEGIN RETURN 1; END';
-- => ERROR:  42804
SET check_function_bodies = off;
CREATE FUNCTION early() RETURNS int LANGUAGE sql AS 'SELECT k FROM later';
RESET check_function_bodies;
SELECT early();
-- => ERROR:  42P01
CREATE TABLE later AS SELECT 7 AS k;
-- => SELECT 1
SELECT early();
-- => 7
ALTER TABLE later ALTER k TYPE date USING NULL;
SELECT early();
-- => ERROR:  42P13

-- Results: values, outputs, rows and sets.
CREATE FUNCTION halves(n numeric) RETURNS int LANGUAGE plpgsql AS 'BEGIN IF n > 0 THEN RETURN n / 2; END IF; END';
SELECT halves(5);
-- => 3
SELECT halves(0);
-- => ERROR:  2F005
CREATE FUNCTION late() RETURNS int LANGUAGE plpgsql AS $$ BEGIN RETURN 'x'; EXCEPTION WHEN OTHERS THEN RETURN 0; END $$;
SELECT late();
-- => ERROR:  22P02
CREATE FUNCTION first_of(list anyarray) RETURNS anyelement LANGUAGE plpgsql AS $$
DECLARE result ALIAS FOR $0; BEGIN result := list[1]; RETURN result; END $$;
SELECT first_of(ARRAY[1, 2]) + 1, first_of(ARRAY['a']) || 'b';
-- => 2|ab
CREATE FUNCTION listed(top int) RETURNS TABLE (n int, name text) LANGUAGE plpgsql AS $$
BEGIN
    RETURN QUERY SELECT id, owner FROM account WHERE id <= top ORDER BY id;
    GET DIAGNOSTICS n = ROW_COUNT;
    name := found;
    RETURN NEXT;
    RETURN QUERY EXECUTE 'SELECT $1, ''end''' USING top;
    IF top > 5 THEN RETURN QUERY SELECT 1::bigint, ''; END IF;
END $$;
SELECT * FROM listed(2);
-- => 1|ANN
-- => 2|BOB
-- => 2|true
-- => 2|end
SELECT listed(0);
-- => (0,false)
-- => (0,end)
SELECT listed(9);
-- => ERROR:  42804
CREATE FUNCTION anything(wide bool) RETURNS record LANGUAGE plpgsql AS $$
BEGIN IF wide THEN RETURN (1, 2); END IF; RETURN ROW(1); END $$;
SELECT anything(true), * FROM anything(false) AS (a int);
-- => (1,2)|1
SELECT * FROM anything(true) AS (a int);
-- => ERROR:  42804
SELECT * FROM anything(false) AS (a date);
-- => ERROR:  42804
CREATE FUNCTION factorial_of(n int) RETURNS numeric LANGUAGE plpgsql AS $$
BEGIN RETURN CASE WHEN n = 0 THEN 1 ELSE n * factorial_of(n - 1) END; END $$;
SELECT factorial_of(20), length(factorial_of(300)::text);
-- => 2432902008176640000|615

-- Variables with the types of columns, rows and domains.
CREATE DOMAIN positive AS int NOT NULL CHECK (VALUE > 0);
CREATE TYPE leg AS (amount positive, tags text[]);
CREATE FUNCTION typed(wanted account.id%TYPE) RETURNS SETOF account LANGUAGE plpgsql AS $$
DECLARE one account%ROWTYPE; fee account.balance%TYPE := 0.126; twice fee%TYPE := fee * 2.001; other account;
BEGIN
    RETURN NEXT other;
    SELECT * INTO one FROM account WHERE id = wanted;
    one.balance := one.balance - twice;
    RETURN NEXT one;
    other.owner := (one).owner;
    RETURN NEXT other;
    other := ROW('9', 8);
    RETURN NEXT other;
END $$;
SELECT * FROM typed(2);
-- => NULL|NULL|NULL
-- => 2|BOB|19.74
-- => NULL|BOB|NULL
-- => 9|8|NULL
ALTER TABLE account ADD note text DEFAULT 'new';
SELECT * FROM typed(2);
-- => NULL|NULL|NULL|NULL
-- => 2|BOB|19.74|new
-- => NULL|BOB|NULL|NULL
-- => 9|8|NULL|NULL
CREATE FUNCTION richest() RETURNS account LANGUAGE sql AS 'SELECT * FROM account ORDER BY balance DESC';
CREATE FUNCTION poorest() RETURNS account LANGUAGE sql AS 'SELECT a FROM account a ORDER BY balance';
SELECT richest(), (poorest()).owner;
-- => (2,BOB,20.00,new)|ANN
CREATE FUNCTION legs(n int) RETURNS leg[] LANGUAGE plpgsql AS $$
DECLARE made leg[] := ARRAY[ROW(1, NULL)::leg]; p positive := 5; amount int; tags text[];
BEGIN
    made[1].tags[2] := 'x';
    made[2] := ROW(2, '{y}');
    BEGIN made[2].amount := n; p := NULL; EXCEPTION WHEN not_null_violation THEN NULL; END;
    FOREACH amount, tags IN ARRAY made LOOP p := p + amount; END LOOP;
    RETURN made || ROW(p, tags)::leg;
END $$;
SELECT legs(3);
-- => {"(1,[2:2]={x})","(3,{y})","(9,{y})"}
SELECT legs(0);
-- => ERROR:  23514
DO $$ DECLARE p positive; BEGIN END $$;
-- => ERROR:  23502

-- A procedure's outputs go to the variables that a body passes.
CREATE PROCEDURE swap(INOUT a int, step int, INOUT b int) LANGUAGE plpgsql AS 'BEGIN SELECT b + step, a INTO a, b; END';
CREATE FUNCTION swapped(x int) RETURNS text LANGUAGE plpgsql AS $$
DECLARE y int := 2; BEGIN CALL swap($1, 10, y); CALL swap(b => x, step => 100, a => y); RETURN x || ' ' || y; END $$;
SELECT swapped(1);
-- => 1 112
DO $$ DECLARE y int; BEGIN CALL swap(1, 1, y); END $$;
-- => ERROR:  42601
DO $$ DECLARE y CONSTANT int := 1; BEGIN CALL swap(y, 1, y); END $$;
-- => ERROR:  22005

-- A volatile function sees what its statement has written so far. A stable one doesn't, and can't write.
CREATE TABLE seen (n int, volatile bigint, stable bigint);
CREATE FUNCTION count_now() RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM seen';
CREATE FUNCTION count_then() RETURNS bigint STABLE LANGUAGE plpgsql AS 'BEGIN RETURN count(*) FROM seen; END';
INSERT INTO seen SELECT n, count_now(), count_then() FROM generate_series(1, 3) n RETURNING *;
-- => 1|0|0
-- => 2|1|0
-- => 3|2|0
-- => INSERT 0 3
CREATE FUNCTION sneaky(sql text) RETURNS void STABLE LANGUAGE plpgsql AS 'BEGIN EXECUTE sql; END';
SELECT sneaky('DELETE FROM seen');
-- => ERROR:  0A000
SELECT sneaky('SELECT FROM seen FOR UPDATE');
-- => ERROR:  0A000
SELECT sneaky('CREATE TABLE more ()');
-- => ERROR:  0A000
CREATE FUNCTION run(sql text) RETURNS void LANGUAGE plpgsql AS 'BEGIN EXECUTE sql; END';
SELECT run('DROP TABLE seen') FROM seen;
-- => ERROR:  55006
-- Names that the outer statement spells outlast the DDL within it.
SELECT run('CREATE TABLE made_' || n || ' ()'), tableoid::regclass FROM seen;
-- => |seen
-- => |seen
-- => |seen

-- SET clauses end with the call, and a plain SET in the body doesn't.
CREATE SCHEMA other;
CREATE TABLE other.seen AS SELECT 1 AS n;
-- => SELECT 1
CREATE FUNCTION elsewhere(sql text) RETURNS bigint SET search_path = other SET app.clerk = 'clause' LANGUAGE plpgsql AS $$
BEGIN EXECUTE sql; RETURN public.count_now(); END $$;
SET app.clerk = 'session';
SELECT count_now(), elsewhere(''), count_now(), current_setting('app.clerk');
-- => 3|1|3|session
BEGIN;
SELECT elsewhere('SET LOCAL app.clerk = local; SET LOCAL app.more = local');
-- => 1
SELECT current_setting('app.clerk'), current_setting('app.more'), count_now();
-- => session|local|3
SELECT elsewhere('SET app.clerk = lasting');
-- => 1
COMMIT;
SELECT elsewhere('SELECT 1 / 0');
-- => ERROR:  22012
SELECT current_setting('app.clerk'), count_now();
-- => lasting|3

-- SECURITY DEFINER lends its owner's rights to the call alone.
CREATE ROLE body_owner;
CREATE ROLE body_caller;
GRANT SELECT ON seen TO body_owner;
CREATE FUNCTION as_owner(sql text) RETURNS text SECURITY DEFINER LANGUAGE plpgsql AS $$
BEGIN EXECUTE sql; RETURN current_user || ' ' || count_now(); END $$;
ALTER FUNCTION as_owner OWNER TO body_owner;
SET ROLE body_caller;
SELECT as_owner(''), current_user;
-- => body_owner 3|body_caller
SELECT as_owner(''), count_now();
-- => ERROR:  42501
DO $$ BEGIN BEGIN PERFORM as_owner('SELECT count_now() / 0'); EXCEPTION WHEN OTHERS THEN NULL; END; PERFORM count_now(); END $$;
-- => ERROR:  42501
SELECT as_owner('RESET ROLE');
-- => ERROR:  42501
SELECT as_owner('SELECT set_config(''role'', ''baton'', false)');
-- => ERROR:  42501
SELECT as_owner('SET SESSION AUTHORIZATION DEFAULT');
-- => ERROR:  42501
SELECT as_owner('RESET ALL');
-- => body_owner 3
RESET ROLE;
SELECT as_owner('TABLE account');
-- => ERROR:  42501
SELECT as_owner('SET deadlock_timeout = 5');
-- => ERROR:  42501
SELECT as_owner('CHECKPOINT');
-- => ERROR:  42501
DROP FUNCTION as_owner;
DROP TABLE seen;
DROP SCHEMA other CASCADE;
-- => NOTICE:  00000
DROP ROLE body_owner, body_caller;

-- An output of a function in plain SQL may be a record.
CREATE FUNCTION lone_record(OUT r record) LANGUAGE sql AS 'SELECT 1, 2';
CREATE FUNCTION with_record(OUT n int, OUT r record) LANGUAGE sql AS 'SELECT 1, ROW(2, 3)';
SELECT lone_record(), * FROM with_record();
-- => (1,2)|1|(2,3)
