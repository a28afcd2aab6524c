-- Nothing is read by other fields than it was made with.
CREATE TYPE parts AS (country text, number text);
CREATE FUNCTION parts_of(iban text) RETURNS parts IMMUTABLE LANGUAGE plpgsql AS $$
DECLARE it parts;
BEGIN it.country := upper(left(iban, 2)); it.number := substr(iban, 3); RETURN it; END $$;
CREATE TABLE account (id int, iban text);
CREATE UNIQUE INDEX ON account (parts_of(iban));
INSERT INTO account VALUES (1, 'DE12');
-- => INSERT 0 1
ALTER TYPE parts ADD ATTRIBUTE branch text;
SELECT id FROM account WHERE parts_of(iban) = parts_of('de12');
-- => 1
INSERT INTO account VALUES (2, 'de12');
-- => ERROR:  23505

-- A held cursor's rows follow their type.
CREATE TYPE charge AS (legacy int, fee int);
DECLARE charges CURSOR WITH HOLD FOR SELECT c, ARRAY[c], ROW(c) FROM (SELECT (n, 10 * n)::charge AS c FROM generate_series(1, 3) n) s;
FETCH charges;
-- => (1,10)|{"(1,10)"}|("(1,10)")
ALTER TYPE charge DROP ATTRIBUTE legacy;
FETCH charges;
-- => (20)|{(20)}|("(20)")
ALTER TYPE charge ADD ATTRIBUTE tax int;
FETCH charges;
-- => (30,)|{"(30,)"}|("(30,)")
CLOSE charges;

-- An expression whose function changes a type may fail, but gives no other field's value.
CREATE TYPE party AS (name text, iban text, city text);
CREATE FUNCTION migrate(change text) RETURNS int LANGUAGE plpgsql AS 'BEGIN EXECUTE change; RETURN 1; END';
CREATE FUNCTION iban(it party, int) RETURNS text LANGUAGE plpgsql AS 'BEGIN RETURN it.iban; END';
CREATE FUNCTION migrated(change text) RETURNS party LANGUAGE plpgsql AS $$
DECLARE it party;
BEGIN EXECUTE change; it.iban := 'DE12'; it.city := 'Ulm'; RETURN it; END $$;
CREATE FUNCTION is_sound(change text, is_result boolean) RETURNS boolean LANGUAGE plpgsql AS $$
DECLARE it party := ('Ann', 'DE12', 'Ulm');
BEGIN
    IF is_result THEN RETURN (migrated(change)).iban = 'DE12'; END IF;
    RETURN iban(it, migrate(change)) = 'DE12';
EXCEPTION WHEN feature_not_supported THEN RETURN true;
END $$;
BEGIN;
SELECT is_sound('ALTER TYPE party DROP ATTRIBUTE name', false);
-- => t
ROLLBACK;
BEGIN;
SELECT is_sound('ALTER TYPE party DROP ATTRIBUTE name, ADD ATTRIBUTE bic text', false);
-- => t
ROLLBACK;
SELECT is_sound('ALTER TYPE party DROP ATTRIBUTE name', true);
-- => t

-- A field's collation is a part of its type.
CREATE TYPE person AS (email text COLLATE "C");
CREATE TABLE owners (owner person);
CREATE INDEX ON owners (lower((owner).email));
ALTER TYPE person ALTER ATTRIBUTE email TYPE text;
-- => ERROR:  0A000
