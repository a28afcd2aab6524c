-- Event triggers: when they fire, and what they are told.
CREATE TABLE told (n serial, what text);
CREATE FUNCTION news() RETURNS SETOF text LANGUAGE sql AS 'WITH gone AS (DELETE FROM told RETURNING *) SELECT what FROM gone ORDER BY n';
CREATE FUNCTION tell() RETURNS event_trigger LANGUAGE plpgsql AS $$
BEGIN
  CASE tg_event
  WHEN 'sql_drop' THEN
    INSERT INTO told (what) SELECT concat_ws(' ', 'dropped', classid::regclass, objsubid, original, normal, object_type, schema_name, object_name, address_names, address_args)
      FROM pg_event_trigger_dropped_objects() WHERE object_identity !~ 'pg_toast|RI_Constraint' ORDER BY 1;
  WHEN 'ddl_command_end' THEN
    INSERT INTO told (what) SELECT concat_ws(' ', tg_tag, classid::regclass, objsubid, command_tag, object_type, schema_name, object_identity, in_extension)
      FROM pg_event_trigger_ddl_commands() WHERE NOT in_extension OR object_identity ~ 'v5';
  WHEN 'table_rewrite' THEN
    INSERT INTO told (what) VALUES (concat_ws(' ', tg_event, pg_event_trigger_table_rewrite_oid()::regclass, pg_event_trigger_table_rewrite_reason()));
  ELSE
    INSERT INTO told (what) VALUES (tg_event || ' ' || tg_tag);
  END CASE;
END $$;
CREATE FUNCTION forbid() RETURNS event_trigger LANGUAGE plpgsql AS 'BEGIN RAISE insufficient_privilege; END';

-- Mistakes.
CREATE FUNCTION wrong(int) RETURNS event_trigger LANGUAGE plpgsql AS 'BEGIN END';
-- => ERROR:  42P13
CREATE FUNCTION wrong() RETURNS event_trigger LANGUAGE sql AS 'SELECT 1';
-- => ERROR:  42P13
SELECT tell();
-- => ERROR:  0A000
SELECT * FROM pg_event_trigger_ddl_commands();
-- => ERROR:  39P03
SELECT * FROM pg_event_trigger_dropped_objects();
-- => ERROR:  39P03
SELECT pg_event_trigger_table_rewrite_oid();
-- => ERROR:  39P03
CREATE EVENT TRIGGER wrong ON never EXECUTE FUNCTION tell();
-- => ERROR:  42601
CREATE EVENT TRIGGER wrong ON sql_drop EXECUTE FUNCTION news();
-- => ERROR:  42P17
CREATE EVENT TRIGGER wrong ON sql_drop WHEN TAG IN ('DROP IT') EXECUTE FUNCTION tell();
-- => ERROR:  42601
CREATE EVENT TRIGGER wrong ON sql_drop WHEN TAG IN ('DROP ROLE') EXECUTE FUNCTION tell();
-- => ERROR:  0A000
CREATE TRIGGER wrong AFTER INSERT ON told EXECUTE FUNCTION tell();
-- => ERROR:  42P17

CREATE EVENT TRIGGER starts ON ddl_command_start WHEN TAG IN ('create schema', 'DROP VIEW') EXECUTE PROCEDURE tell();
CREATE EVENT TRIGGER ends ON ddl_command_end EXECUTE FUNCTION tell();
CREATE EVENT TRIGGER drops ON sql_drop EXECUTE FUNCTION tell();
CREATE EVENT TRIGGER rewrites ON table_rewrite EXECUTE FUNCTION tell();
CREATE EVENT TRIGGER ends ON ddl_command_end EXECUTE FUNCTION tell();
-- => ERROR:  42710
COMMENT ON EVENT TRIGGER ends IS 'last';
SELECT evtname, evtevent, evtfoid::regproc, evtenabled, evttags, obj_description(oid, 'pg_event_trigger') FROM pg_event_trigger ORDER BY 1;
-- => drops|sql_drop|tell|O|NULL|NULL
-- => ends|ddl_command_end|tell|O|NULL|last
-- => rewrites|table_rewrite|tell|O|NULL|NULL
-- => starts|ddl_command_start|tell|O|{"CREATE SCHEMA","DROP VIEW"}|NULL
CREATE SCHEMA "Books";
CREATE TABLE "Books".entry (id serial PRIMARY KEY, amount int CHECK (amount > 0), undoes int REFERENCES "Books".entry);
CREATE TABLE IF NOT EXISTS "Books".entry ();
CREATE INDEX ON "Books".entry (undoes);
CREATE VIEW amounts AS SELECT amount FROM "Books".entry;
CREATE TABLE total AS SELECT 1 AS sum;
-- => SELECT 1
DROP VIEW IF EXISTS nothing;
TRUNCATE total;
SELECT news();
-- => ddl_command_start CREATE SCHEMA
-- => CREATE SCHEMA pg_namespace 0 CREATE SCHEMA schema "Books" f
-- => CREATE TABLE pg_class 0 CREATE SEQUENCE sequence Books "Books".entry_id_seq f
-- => CREATE TABLE pg_class 0 CREATE TABLE table Books "Books".entry f
-- => CREATE TABLE pg_class 0 CREATE INDEX index Books "Books".entry_pkey f
-- => CREATE TABLE pg_class 0 ALTER TABLE table Books "Books".entry f
-- => CREATE TABLE pg_class 0 ALTER SEQUENCE sequence Books "Books".entry_id_seq f
-- => CREATE INDEX pg_class 0 CREATE INDEX index Books "Books".entry_undoes_idx f
-- => CREATE VIEW pg_class 0 CREATE VIEW view public public.amounts f
-- => CREATE TABLE AS pg_class 0 CREATE TABLE AS table public public.total f
-- => ddl_command_start DROP VIEW
ALTER TABLE total ADD n serial UNIQUE;
ALTER TABLE total RENAME n TO m;
ALTER TABLE total ALTER sum TYPE text;
ALTER TABLE total DROP m;
ALTER TABLE total RENAME TO totals;
ALTER TABLE "Books".entry RENAME CONSTRAINT entry_amount_check TO positive;
ALTER INDEX "Books".entry_undoes_idx RENAME TO by_undone;
COMMENT ON COLUMN totals.sum IS 'all';
GRANT SELECT ON totals TO public;
SELECT news();
-- => table_rewrite total 2
-- => ALTER TABLE pg_class 0 CREATE SEQUENCE sequence public public.total_n_seq f
-- => ALTER TABLE pg_class 0 ALTER TABLE table public public.total f
-- => ALTER TABLE pg_class 0 ALTER SEQUENCE sequence public public.total_n_seq f
-- => ALTER TABLE pg_class 2 ALTER TABLE table column public public.total.m f
-- => table_rewrite total 4
-- => ALTER TABLE pg_class 0 ALTER TABLE table public public.total f
-- => dropped pg_attrdef 0 f t default value public {public,total,m} {}
-- => dropped pg_class 0 f f index public total_n_key {public,total_n_key} {}
-- => dropped pg_class 0 f f sequence public total_n_seq {public,total_n_seq} {}
-- => dropped pg_class 2 t f table column public {public,total,m} {}
-- => dropped pg_constraint 0 f f table constraint public {public,total,total_n_key} {}
-- => ALTER TABLE pg_class 0 ALTER TABLE table public public.total f
-- => ALTER TABLE pg_class 0 ALTER TABLE table public public.totals f
-- => ALTER TABLE pg_constraint 0 ALTER TABLE table constraint Books positive on "Books".entry f
-- => ALTER INDEX pg_class 0 ALTER INDEX index Books "Books".by_undone f
-- => COMMENT pg_class 1 COMMENT table column public public.totals.sum f
-- => GRANT GRANT TABLE f
CREATE TYPE side AS ENUM ('debit');
ALTER TYPE side ADD VALUE 'credit';
CREATE TYPE leg AS (amount int);
ALTER TYPE leg ADD ATTRIBUTE memo text;
CREATE DOMAIN cents AS int CHECK (VALUE > 0);
CREATE FUNCTION post(int, side, leg[], text, varchar) RETURNS int LANGUAGE sql AS 'SELECT 1';
ALTER FUNCTION post STABLE;
CREATE FUNCTION idle() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
CREATE TRIGGER idles AFTER INSERT ON totals EXECUTE FUNCTION idle();
CREATE EXTENSION "uuid-ossp";
SELECT news();
-- => CREATE TYPE pg_type 0 CREATE TYPE type public public.side f
-- => ALTER TYPE pg_type 0 ALTER TYPE type public public.side f
-- => CREATE TYPE pg_type 0 CREATE TYPE type public public.leg f
-- => ALTER TYPE pg_class 0 ALTER TYPE composite type public public.leg f
-- => CREATE DOMAIN pg_type 0 CREATE DOMAIN type public public.cents f
-- => CREATE FUNCTION pg_proc 0 CREATE FUNCTION function public public.post(integer,public.side,public.leg[],pg_catalog.text,character varying) f
-- => ALTER FUNCTION pg_proc 0 ALTER FUNCTION function public public.post(integer,public.side,public.leg[],pg_catalog.text,character varying) f
-- => CREATE FUNCTION pg_proc 0 CREATE FUNCTION function public public.idle() f
-- => CREATE TRIGGER pg_trigger 0 CREATE TRIGGER trigger idles on public.totals f
-- => CREATE FUNCTION pg_proc 0 CREATE FUNCTION function public public.uuid_generate_v5(pg_catalog.uuid,pg_catalog.text) t
-- => CREATE EXTENSION pg_extension 0 CREATE EXTENSION extension "uuid-ossp" f
DROP TRIGGER idles ON totals;
DROP TYPE side, leg, cents CASCADE;
DROP TABLE "Books".entry CASCADE;
DROP SCHEMA "Books";
SELECT news();
-- => dropped pg_trigger 0 t f trigger public {public,totals,idles} {}
-- => dropped pg_class 0 f f composite type public leg {public,leg} {}
-- => dropped pg_constraint 0 f f domain constraint public {public.cents} {cents_check}
-- => dropped pg_proc 0 f t function public {public,post} {integer,public.side,public.leg[],pg_catalog.text,"character varying"}
-- => dropped pg_type 0 f f type public _cents {public.cents[]} {}
-- => dropped pg_type 0 f f type public _leg {public.leg[]} {}
-- => dropped pg_type 0 f f type public _side {public.side[]} {}
-- => dropped pg_type 0 t f type public cents {public.cents} {}
-- => dropped pg_type 0 t f type public leg {public.leg} {}
-- => dropped pg_type 0 t f type public side {public.side} {}
-- => dropped pg_attrdef 0 f t default value Books {Books,entry,id} {}
-- => dropped pg_class 0 f f index Books by_undone {Books,by_undone} {}
-- => dropped pg_class 0 f f index Books entry_pkey {Books,entry_pkey} {}
-- => dropped pg_class 0 f f sequence Books entry_id_seq {Books,entry_id_seq} {}
-- => dropped pg_class 0 f t view public amounts {public,amounts} {}
-- => dropped pg_class 0 t f table Books entry {Books,entry} {}
-- => dropped pg_constraint 0 f f table constraint Books {Books,entry,entry_pkey} {}
-- => dropped pg_constraint 0 f t table constraint Books {Books,entry,entry_undoes_fkey} {}
-- => dropped pg_constraint 0 f t table constraint Books {Books,entry,positive} {}
-- => dropped pg_rewrite 0 f t rule {public,amounts,_RETURN} {}
-- => dropped pg_type 0 f f type Books _entry {"\"Books\".entry[]"} {}
-- => dropped pg_type 0 f f type Books entry {"\"Books\".entry"} {}
-- => dropped pg_type 0 f f type public _amounts {public.amounts[]} {}
-- => dropped pg_type 0 f f type public amounts {public.amounts} {}
-- => dropped pg_namespace 0 t f schema Books {Books} {}

-- An error undoes the statement, and a superuser can always get rid of the trigger.
CREATE EVENT TRIGGER guard ON ddl_command_end EXECUTE FUNCTION forbid();
DROP TABLE totals;
-- => ERROR:  42501
SELECT count(*) FROM totals;
-- => 0
ALTER EVENT TRIGGER guard DISABLE;
ALTER EVENT TRIGGER guard RENAME TO ends;
-- => ERROR:  42710
DROP FUNCTION forbid;
-- => ERROR:  2BP01
DROP FUNCTION forbid, tell CASCADE;
DROP EVENT TRIGGER guard;
-- => ERROR:  42704
DROP EVENT TRIGGER IF EXISTS guard;

-- A trigger may change what has just been made.
CREATE FUNCTION widen() RETURNS event_trigger LANGUAGE plpgsql AS $$
DECLARE made record;
BEGIN
  FOR made IN SELECT * FROM pg_event_trigger_ddl_commands() WHERE object_type = 'table' LOOP
    EXECUTE format('ALTER TABLE %s ALTER %I TYPE bigint', made.objid::regclass, substring(current_query() FROM '(\w+) serial'));
  END LOOP;
END $$;
CREATE EVENT TRIGGER widens ON ddl_command_end WHEN TAG IN ('CREATE TABLE') EXECUTE FUNCTION widen();
CREATE TABLE wide (number serial PRIMARY KEY);
INSERT INTO wide DEFAULT VALUES RETURNING number, pg_typeof(number);
-- => 1|bigint
-- => INSERT 0 1
CREATE ROLE event_user;
ALTER EVENT TRIGGER widens OWNER TO event_user;
-- => ERROR:  42501
SET ROLE event_user;
CREATE EVENT TRIGGER mine ON sql_drop EXECUTE FUNCTION widen();
-- => ERROR:  42501
ALTER EVENT TRIGGER widens DISABLE;
-- => ERROR:  42501
DROP EVENT TRIGGER widens;
-- => ERROR:  42501
RESET ROLE;
DROP ROLE event_user;
DROP EVENT TRIGGER widens;
