-- Bodies after RETURN or in BEGIN ATOMIC are bound when they are made.
CREATE FUNCTION fee(amount numeric, rate numeric DEFAULT 0.02) RETURNS numeric IMMUTABLE RETURN round(fee.amount * rate, 2);
CREATE FUNCTION label(int) RETURNS text RETURN 'no. ' || $1;
CREATE FUNCTION idle() RETURNS void BEGIN ATOMIC END;
CREATE FUNCTION one() RETURNS bigint BEGIN ATOMIC ;; RETURN 1; END;
SELECT fee(100), label(7), idle(), one();
-- => 2.00|no. 7|NULL|1
ALTER FUNCTION fee RENAME TO levy;
SELECT levy(10, 0.5);
-- => 5.00
SELECT proname, prosrc, prosqlbody IS NULL, left(pg_get_function_sqlbody(oid), 6) FROM pg_proc WHERE proname IN ('levy', 'idle') ORDER BY 1;
-- => idle||f|BEGIN
-- => levy||f|RETURN

CREATE FUNCTION bad(anyelement) RETURNS int RETURN 1;
-- => ERROR:  42P13
CREATE FUNCTION bad() RETURNS int LANGUAGE plpgsql RETURN 1;
-- => ERROR:  42P13
CREATE FUNCTION bad() RETURNS int RETURN now();
-- => ERROR:  42P13
CREATE FUNCTION bad() RETURNS int RETURN bad();
-- => ERROR:  42883
CREATE FUNCTION bad() RETURNS int RETURN $1;
-- => ERROR:  42P02
CREATE PROCEDURE bad() BEGIN ATOMIC CREATE TABLE t (); END;
-- => ERROR:  0A000
SET check_function_bodies = off;
CREATE FUNCTION bad() RETURNS int RETURN (SELECT 1 FROM missing);
-- => ERROR:  42P01
RESET check_function_bodies;

CREATE SCHEMA bank;
SET search_path = bank, public;
CREATE TABLE account (id int PRIMARY KEY, balance numeric NOT NULL CHECK (balance >= 0), note text);
CREATE TABLE entry (id serial, account int REFERENCES account, delta numeric, memo text DEFAULT 'none');
CREATE TYPE leg AS (target int, sum numeric);
CREATE FUNCTION kept() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';
CREATE TRIGGER kept BEFORE INSERT ON entry FOR EACH ROW WHEN (NEW.delta > 0) EXECUTE FUNCTION kept();
CREATE FUNCTION post(who int, amount numeric) RETURNS numeric BEGIN ATOMIC INSERT INTO account VALUES (who, amount) ON CONFLICT (id) DO UPDATE SET balance = account.balance + excluded.balance + 0 * amount; INSERT INTO entry (account, delta) SELECT who, amount; SELECT balance - levy(amount) FROM account WHERE id = who; END;
CREATE PROCEDURE undo(l leg) BEGIN ATOMIC WITH gone AS (DELETE FROM entry e WHERE e.account = l.target AND delta = (l).sum RETURNING e.account, delta) UPDATE account SET balance = balance - delta FROM gone WHERE account.id = gone.account; END;
CREATE FUNCTION balances(OUT id int, OUT balance numeric) RETURNS SETOF record STABLE BEGIN ATOMIC SELECT id, balance FROM account ORDER BY 1; END;
RESET search_path;
SELECT bank.post(1, 100), bank.post(1, 50);
-- => 98.00|149.00

-- No change of names changes what they mean, and nor does making them again from their text.
CREATE TABLE account (id int, balance numeric);
ALTER TABLE bank.account RENAME TO wallet;
ALTER TABLE bank.wallet ADD amount int DEFAULT 9, ADD who int DEFAULT 9;
ALTER TABLE bank.entry RENAME memo TO remark;
ALTER TABLE bank.entry SET SCHEMA public;
SELECT bank.post(1, 10);
-- => 159.80
CALL bank.undo((1, 50));
SELECT * FROM bank.balances();
-- => 1|110
DO $$ DECLARE f oid; BEGIN FOR f IN SELECT oid FROM pg_proc WHERE prosqlbody IS NOT NULL AND oid > 16383 LOOP EXECUTE pg_get_functiondef(f); END LOOP; END $$;
SELECT bank.post(1, 1), bank.post(2, 2), levy(100), label(7), one();
-- => 110.98|1.96|2.00|no. 7|1
CALL bank.undo((1, 10));
SELECT * FROM bank.balances();
-- => 1|101
-- => 2|2
SELECT * FROM entry ORDER BY 1;
-- => 1|1|100|none
-- => 4|1|1|none
-- => 5|2|2|none

CREATE TABLE rate (code text, factor int);
INSERT INTO rate VALUES ('a', 3);
-- => INSERT 0 1
CREATE FUNCTION factor_of(wanted text) RETURNS int RETURN (SELECT factor FROM rate WHERE code = wanted);
ALTER TABLE rate RENAME factor TO wanted;
DO $$ BEGIN EXECUTE pg_get_functiondef('factor_of'::regproc); END $$;
SELECT factor_of('a');
-- => 3

-- They depend on what they name.
DROP TABLE entry;
-- => ERROR:  2BP01
DROP FUNCTION levy;
-- => ERROR:  2BP01
ALTER TABLE entry DROP delta;
-- => ERROR:  2BP01
ALTER TABLE entry ALTER delta TYPE int;
-- => ERROR:  0A000
ALTER TYPE bank.leg DROP ATTRIBUTE target;
-- => ERROR:  2BP01
ALTER TABLE entry DROP remark;
ALTER TABLE entry DROP delta CASCADE;
DROP TABLE rate CASCADE;
SELECT proname FROM pg_proc WHERE prosqlbody IS NOT NULL AND oid > 16383 ORDER BY 1;
-- => balances
-- => idle
-- => label
-- => levy
-- => one
CREATE OR REPLACE FUNCTION label(int) RETURNS text RETURN CASE WHEN $1 > 0 THEN label($1 - 1) || '+' ELSE '' END;
SELECT label(3);
-- => +++
DROP FUNCTION label;
DROP SCHEMA bank CASCADE;

-- A body follows the rename of a constraint that it names.
CREATE TABLE once (id int CONSTRAINT first_name UNIQUE, note text);
CREATE FUNCTION put_once(n int) RETURNS text BEGIN ATOMIC
  INSERT INTO once VALUES (n, 'new') ON CONFLICT ON CONSTRAINT first_name DO UPDATE SET note = (SELECT 'seen' || count(*) + n FROM once o) RETURNING note; END;
ALTER TABLE once RENAME CONSTRAINT first_name TO "Second, longer name";
SELECT put_once(1);
-- => new
ALTER INDEX "Second, longer name" RENAME TO third;
ALTER TABLE once ADD CONSTRAINT first_name UNIQUE (note);
SELECT put_once(1);
-- => seen2
-- One that groups by a primary key depends on it.
CREATE TABLE grouped (k int PRIMARY KEY, n int);
CREATE FUNCTION by_key() RETURNS int BEGIN ATOMIC SELECT n FROM grouped GROUP BY k; END;
CREATE FUNCTION by_nothing() RETURNS bigint BEGIN ATOMIC SELECT count(*) FROM grouped; END;
CREATE FUNCTION by_inference() RETURNS void BEGIN ATOMIC INSERT INTO grouped VALUES (1) ON CONFLICT (k) DO NOTHING; END;
ALTER TABLE grouped DROP CONSTRAINT grouped_pkey;
-- => ERROR:  2BP01
ALTER TABLE once DROP CONSTRAINT third;
-- => ERROR:  2BP01
DROP FUNCTION by_key;
ALTER TABLE grouped DROP CONSTRAINT grouped_pkey;
SELECT by_nothing();
-- => 0
