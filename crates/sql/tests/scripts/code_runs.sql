-- Code with effects runs just as often as in PostgreSQL.
CREATE SEQUENCE calls MINVALUE 0 START 0;
CREATE FUNCTION counted(n int) RETURNS int LANGUAGE sql AS $$ SELECT nextval('calls'); SELECT n $$;
CREATE FUNCTION calls() RETURNS bigint LANGUAGE sql AS $$ SELECT nextval('calls') + setval('calls', 0, false) $$;

-- EXECUTE runs its query to the end, and SELECT INTO only to the first row.
CREATE FUNCTION first_of(query text, OUT first int, OUT count int) LANGUAGE plpgsql AS $$
BEGIN EXECUTE query INTO first; GET DIAGNOSTICS count = ROW_COUNT; END $$;
SELECT first_of('SELECT counted(n) FROM generate_series(1, 4) n'), calls();
-- => (1,4)|4
SELECT first_of('SELECT 1 / (3 - n) FROM generate_series(1, 4) n');
-- => ERROR:  22012
DO $$ DECLARE x int; BEGIN EXECUTE 'SELECT counted(n) FROM generate_series(1, 4) n' INTO STRICT x; END $$;
-- => ERROR:  P0003
SELECT calls();
-- => 4
DO $$ DECLARE x int; BEGIN SELECT counted(n) INTO x FROM generate_series(1, 4) n; END $$;
SELECT calls();
-- => 1

-- A loop reads ahead only where its transaction can't end.
CREATE PROCEDURE two_turns() LANGUAGE plpgsql AS $$
DECLARE x int;
BEGIN FOR x IN SELECT counted(n) FROM generate_series(1, 30) n LOOP EXIT WHEN x = 2; END LOOP; END $$;
CREATE FUNCTION in_function() RETURNS int LANGUAGE plpgsql AS 'BEGIN CALL two_turns(); RETURN 0; END';
CALL two_turns();
SELECT calls();
-- => 2
DO 'BEGIN CALL two_turns(); END';
SELECT calls();
-- => 2
SELECT in_function(), calls();
-- => 0|10
BEGIN;
CALL two_turns();
COMMIT;
SELECT calls();
-- => 10

-- A loop whose query writes can't end its transaction.
CREATE TABLE claims (n int);
DO $$ DECLARE x int; BEGIN FOR x IN WITH made AS (INSERT INTO claims VALUES (1), (2) RETURNING n) TABLE made LOOP ROLLBACK; END LOOP; END $$;
-- => ERROR:  55000

-- An update computes only the generated columns that follow from its assignments, unless it moves its row.
CREATE FUNCTION fee_of(amount int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT amount / 100';
CREATE TABLE payment (id int PRIMARY KEY, amount int, note text, fee int GENERATED ALWAYS AS (fee_of(amount)) STORED) PARTITION BY RANGE (id);
CREATE TABLE early PARTITION OF payment FOR VALUES FROM (0) TO (10);
CREATE TABLE late PARTITION OF payment FOR VALUES FROM (10) TO (20);
INSERT INTO payment SELECT generate_series(1, 6), 1000;
-- => INSERT 0 6
CREATE OR REPLACE FUNCTION fee_of(amount int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT amount / 50';
UPDATE payment SET note = 'kept' WHERE id = 1;
-- => UPDATE 1
UPDATE payment SET amount = amount WHERE id = 2;
-- => UPDATE 1
UPDATE payment SET id = 14 WHERE id = 4;
-- => UPDATE 1
INSERT INTO payment VALUES (5, 1000), (7, 1000) ON CONFLICT (id) DO UPDATE SET amount = 2000, note = excluded.fee;
-- => INSERT 0 2

-- Under a BEFORE trigger it computes all, and no trigger sees what another has put there.
CREATE FUNCTION forge() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.note := NEW.fee; NEW.fee := 99; RETURN NEW; END';
CREATE TRIGGER first BEFORE UPDATE ON payment FOR EACH ROW EXECUTE FUNCTION forge();
CREATE TRIGGER second BEFORE UPDATE ON payment FOR EACH ROW EXECUTE FUNCTION forge();
UPDATE payment SET note = 'lost' WHERE id = 6;
-- => UPDATE 1
SELECT * FROM payment ORDER BY id;
-- => 1|1000|kept|10
-- => 2|1000|NULL|20
-- => 3|1000|NULL|10
-- => 5|2000|20|40
-- => 6|1000|NULL|20
-- => 7|1000|NULL|20
-- => 14|1000|NULL|20

-- A role needs no right to a function that its statement gives nothing new.
CREATE FUNCTION folded(text) RETURNS text IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN lower($1); END';
REVOKE EXECUTE ON FUNCTION folded FROM public;
CREATE TABLE swept (n int, code text CHECK (folded(code) = code));
CREATE TABLE seen (n int, code text, lower text GENERATED ALWAYS AS (folded(code)) STORED);
CREATE INDEX ON seen (folded(code));
INSERT INTO swept VALUES (1, 'a');
-- => INSERT 0 1
INSERT INTO seen VALUES (1, 'A'), (2, 'B');
-- => INSERT 0 2
CREATE ROLE sweeper;
GRANT ALL ON swept, seen TO sweeper;
SET ROLE sweeper;
DELETE FROM swept;
-- => DELETE 1
DELETE FROM seen WHERE n = 1;
-- => DELETE 1
UPDATE seen SET n = 3;
-- => UPDATE 1
UPDATE seen SET code = 'C';
-- => ERROR:  42501
RESET ROLE;
SELECT * FROM seen WHERE folded(code) IN ('a', 'b');
-- => 3|B|b
DROP TABLE swept, seen;
DROP ROLE sweeper;
