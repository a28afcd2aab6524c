-- Triggers as definitions, and the definitions that call functions.
CREATE TABLE account (id int PRIMARY KEY, balance int, note text);
CREATE VIEW rich AS SELECT * FROM account WHERE balance > 9;
CREATE SEQUENCE numbers;
CREATE FUNCTION stamp() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.note := TG_NAME; RETURN NEW; END';
CREATE FUNCTION twice(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $1 * 2';
CREATE TRIGGER b BEFORE UPDATE OF note, balance OR INSERT ON account FOR EACH ROW
  WHEN (twice(new.balance) > 0) EXECUTE PROCEDURE stamp(1, 'it''s', word);
CREATE TRIGGER "All" AFTER TRUNCATE OR DELETE ON account EXECUTE FUNCTION stamp();
CREATE CONSTRAINT TRIGGER late AFTER UPDATE ON account INITIALLY DEFERRED FOR EACH ROW
  WHEN (old.* IS DISTINCT FROM new.*) EXECUTE FUNCTION stamp();
CREATE TRIGGER instead INSTEAD OF INSERT ON rich FOR EACH ROW EXECUTE FUNCTION stamp();
CREATE TRIGGER b AFTER INSERT ON account EXECUTE FUNCTION stamp();
-- => ERROR:  42710
CREATE OR REPLACE TRIGGER late AFTER INSERT ON account EXECUTE FUNCTION stamp();
-- => ERROR:  42710
CREATE TRIGGER x INSTEAD OF INSERT ON account FOR EACH ROW EXECUTE FUNCTION stamp();
-- => ERROR:  42809
CREATE TRIGGER x BEFORE INSERT ON rich FOR EACH ROW EXECUTE FUNCTION stamp();
-- => ERROR:  42809
CREATE TRIGGER x INSTEAD OF INSERT ON rich EXECUTE FUNCTION stamp();
-- => ERROR:  0A000
CREATE TRIGGER x AFTER TRUNCATE ON account FOR EACH ROW EXECUTE FUNCTION stamp();
-- => ERROR:  0A000
CREATE TRIGGER x AFTER INSERT ON numbers EXECUTE FUNCTION stamp();
-- => ERROR:  42809
CREATE TRIGGER x AFTER INSERT ON pg_class EXECUTE FUNCTION stamp();
-- => ERROR:  42501
CREATE TRIGGER x AFTER UPDATE OF nothing ON account EXECUTE FUNCTION stamp();
-- => ERROR:  42703
CREATE TRIGGER x AFTER UPDATE OF id, id ON account EXECUTE FUNCTION stamp();
-- => ERROR:  42701
CREATE TRIGGER x AFTER INSERT ON account EXECUTE FUNCTION twice(1);
-- => ERROR:  42883
COMMENT ON TRIGGER b ON account IS 'first';
COMMENT ON CONSTRAINT late ON account IS 'last';
ALTER TRIGGER b ON account RENAME TO late;
-- => ERROR:  42710
ALTER TRIGGER b ON account RENAME TO c;
ALTER TABLE account RENAME balance TO cents;
ALTER TABLE account ENABLE REPLICA TRIGGER "All";
ALTER TABLE account DISABLE TRIGGER nothing;
-- => ERROR:  42704
ALTER TABLE account DROP CONSTRAINT late;
-- => ERROR:  2BP01
ALTER TABLE account VALIDATE CONSTRAINT late;
-- => ERROR:  42809
CREATE OR REPLACE VIEW rich AS SELECT id, cents AS balance, note FROM account;
CREATE SCHEMA tools;
ALTER FUNCTION twice SET SCHEMA tools;
ALTER FUNCTION tools.twice RENAME TO "Double";
SELECT pg_get_triggerdef(oid), pg_get_triggerdef(oid, true), tgtype, tgenabled, tgdeferrable, tgnargs,
  tgattr, tgargs, pg_get_constraintdef(tgconstraint), obj_description(oid, 'pg_trigger')
  FROM pg_trigger ORDER BY tgname;
-- => CREATE TRIGGER "All" AFTER DELETE OR TRUNCATE ON public.account FOR EACH STATEMENT EXECUTE FUNCTION stamp()|CREATE TRIGGER "All" AFTER DELETE OR TRUNCATE ON account FOR EACH STATEMENT EXECUTE FUNCTION stamp()|40|R|f|0||\x|NULL|NULL
-- => CREATE TRIGGER c BEFORE INSERT OR UPDATE OF note, cents ON public.account FOR EACH ROW WHEN ((tools."Double"(new.cents) > 0)) EXECUTE FUNCTION stamp('1', 'it''s', 'word')|CREATE TRIGGER c BEFORE INSERT OR UPDATE OF note, cents ON account FOR EACH ROW WHEN (tools."Double"(new.cents) > 0) EXECUTE FUNCTION stamp('1', 'it''s', 'word')|23|O|f|3|3 2|\x31006974277300776f726400|NULL|first
-- => CREATE TRIGGER instead INSTEAD OF INSERT ON public.rich FOR EACH ROW EXECUTE FUNCTION stamp()|CREATE TRIGGER instead INSTEAD OF INSERT ON rich FOR EACH ROW EXECUTE FUNCTION stamp()|69|O|f|0||\x|NULL|NULL
-- => CREATE CONSTRAINT TRIGGER late AFTER UPDATE ON public.account DEFERRABLE INITIALLY DEFERRED FOR EACH ROW WHEN ((old.* IS DISTINCT FROM new.*)) EXECUTE FUNCTION stamp()|CREATE CONSTRAINT TRIGGER late AFTER UPDATE ON account DEFERRABLE INITIALLY DEFERRED FOR EACH ROW WHEN (old.* IS DISTINCT FROM new.*) EXECUTE FUNCTION stamp()|17|O|t|0||\x|TRIGGER DEFERRABLE INITIALLY DEFERRED|NULL
SELECT trigger_name, event_manipulation, action_order, action_condition, action_statement,
  action_orientation, action_timing FROM information_schema.triggers ORDER BY 1, 2;
-- => All|DELETE|1|NULL|EXECUTE FUNCTION stamp()|STATEMENT|AFTER
-- => c|INSERT|1|(tools."Double"(new.cents) > 0)|EXECUTE FUNCTION stamp('1', 'it''s', 'word')|ROW|BEFORE
-- => c|UPDATE|1|(tools."Double"(new.cents) > 0)|EXECUTE FUNCTION stamp('1', 'it''s', 'word')|ROW|BEFORE
-- => instead|INSERT|1|NULL|EXECUTE FUNCTION stamp()|ROW|INSTEAD OF
-- => late|UPDATE|1|(old.* IS DISTINCT FROM new.*)|EXECUTE FUNCTION stamp()|ROW|AFTER
SELECT event_object_column FROM information_schema.triggered_update_columns ORDER BY 1;
-- => cents
-- => note
SELECT relname FROM pg_class WHERE relhastriggers ORDER BY 1;
-- => account
-- => rich
INSERT INTO account VALUES (1, 1), (2, 0) RETURNING note;
-- => c
-- => NULL
-- => INSERT 0 2
ALTER TABLE account DISABLE TRIGGER USER;
INSERT INTO account VALUES (3, 1) RETURNING note;
-- => NULL
-- => INSERT 0 1
CREATE OR REPLACE TRIGGER c BEFORE INSERT OR UPDATE OF note ON account FOR EACH ROW
  WHEN (new.cents = 0) EXECUTE FUNCTION stamp();
INSERT INTO account VALUES (4, 0) RETURNING note;
-- => c
-- => INSERT 0 1
DROP VIEW rich;
ALTER TABLE account ALTER cents TYPE bigint;
-- => ERROR:  0A000
ALTER TABLE account DROP cents;
-- => ERROR:  2BP01
ALTER TABLE account DROP note CASCADE;
DROP TRIGGER c ON account;
-- => ERROR:  42704
DROP TRIGGER IF EXISTS c ON account;
DROP TRIGGER IF EXISTS c ON nowhere.nothing;
DROP FUNCTION stamp;
-- => ERROR:  2BP01

CREATE ROLE trigger_clerk;
SET ROLE trigger_clerk;
CREATE TRIGGER x AFTER INSERT ON account EXECUTE FUNCTION stamp();
-- => ERROR:  42501
RESET ROLE;
GRANT TRIGGER ON account TO trigger_clerk;
SET ROLE trigger_clerk;
CREATE TRIGGER x AFTER INSERT ON account EXECUTE FUNCTION stamp();
DROP TRIGGER x ON account;
-- => ERROR:  42501
ALTER TABLE account DISABLE TRIGGER x;
-- => ERROR:  42501
RESET ROLE;
REVOKE EXECUTE ON FUNCTION stamp FROM public;
SET ROLE trigger_clerk;
CREATE TRIGGER y AFTER INSERT ON account EXECUTE FUNCTION stamp();
-- => ERROR:  42501
RESET ROLE;
DROP FUNCTION stamp CASCADE;
SELECT count(*) FROM pg_trigger;
-- => 0
DROP TABLE account;
DROP ROLE trigger_clerk;

-- Stored SQL keeps the function that it first found, whatever is renamed or made later.
CREATE FUNCTION half(bigint) RETURNS bigint IMMUTABLE LANGUAGE sql AS 'SELECT $1 / 2';
CREATE TABLE uses (a int DEFAULT half(8) CHECK (half(a) < 50), b bigint GENERATED ALWAYS AS (half(a)) STORED,
  c regproc DEFAULT 'half', d text DEFAULT lower('A'::varchar));
CREATE UNIQUE INDEX halves ON uses (half(a));
CREATE VIEW halved AS SELECT half(a), h FROM uses, half(20) h;
CREATE FUNCTION third(n bigint = half(6)) RETURNS bigint LANGUAGE sql AS 'SELECT n';
ALTER FUNCTION half RENAME TO moiety;
CREATE FUNCTION half(int) RETURNS int LANGUAGE sql AS 'SELECT -1';
CREATE FUNCTION lower(varchar) RETURNS text LANGUAGE sql AS $$ SELECT 'mine' $$;
INSERT INTO uses DEFAULT VALUES RETURNING *, third(), lower('A'::varchar);
-- => 4|2|moiety|a|3|mine
-- => INSERT 0 1
SELECT * FROM halved;
-- => 2|10
DO $$ BEGIN EXECUTE 'CREATE VIEW again AS ' || pg_get_viewdef('halved'); END $$;
SELECT half, h FROM again;
-- => 2|10
DROP FUNCTION moiety;
-- => ERROR:  2BP01
DROP FUNCTION moiety CASCADE;
INSERT INTO uses VALUES (DEFAULT), (500) RETURNING *, to_regproc('third'), to_regclass('halves'),
  to_regclass('halved');
-- => NULL|NULL|a|NULL|NULL|NULL
-- => 500|NULL|a|NULL|NULL|NULL
-- => INSERT 0 2
