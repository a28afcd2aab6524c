-- Every way to a table, tried by a role that has a schema of its own and few rights elsewhere.
CREATE USER eve;
CREATE USER bob;
CREATE SCHEMA own AUTHORIZATION eve;
CREATE SCHEMA vault;
CREATE TYPE mood AS ENUM ('fine');
CREATE TABLE secret (k int PRIMARY KEY, v text, n serial);
CREATE INDEX secret_v ON secret (v);
CREATE TABLE inbox (k int PRIMARY KEY, v text);
CREATE TABLE blind (k int PRIMARY KEY, v text);
CREATE TABLE counted (k serial, i int GENERATED ALWAYS AS IDENTITY);
CREATE TABLE parent (k int PRIMARY KEY);
CREATE TABLE child (k int REFERENCES parent ON DELETE CASCADE);
CREATE TABLE vault.t (k int);
CREATE SEQUENCE vault.s;
CREATE SEQUENCE s;
CREATE SEQUENCE readable CACHE 1;
CREATE VIEW closed AS SELECT * FROM secret;
CREATE VIEW shown AS SELECT k FROM secret;
CREATE VIEW drawing AS SELECT nextval('s');
INSERT INTO secret VALUES (1, 'a');
-- => INSERT 0 1
INSERT INTO inbox VALUES (1, 'a');
-- => INSERT 0 1
INSERT INTO blind VALUES (1, 'a');
-- => INSERT 0 1
INSERT INTO parent VALUES (1);
-- => INSERT 0 1
INSERT INTO child VALUES (1);
-- => INSERT 0 1
SELECT nextval('s'), nextval('readable');
-- => 1|1
GRANT INSERT ON inbox, counted TO eve;
GRANT INSERT, UPDATE, DELETE ON blind TO eve;
GRANT SELECT, DELETE, TRUNCATE ON parent TO eve;
GRANT SELECT ON shown, drawing, readable TO eve;
GRANT ALL ON vault.t, vault.s TO eve;
CREATE VIEW own.pane AS SELECT * FROM secret;
ALTER VIEW own.pane OWNER TO eve;
SET SESSION AUTHORIZATION eve;
CREATE TABLE own.mine (k int PRIMARY KEY, v text);

-- Reading.
TABLE secret;
-- => ERROR:  42501
SELECT count(*) FROM secret;
-- => ERROR:  42501
SELECT 1 FROM secret WHERE false;
-- => ERROR:  42501
SELECT (SELECT v FROM secret);
-- => ERROR:  42501
WITH s AS (SELECT * FROM secret) SELECT * FROM s;
-- => ERROR:  42501
SELECT * FROM own.mine, LATERAL (SELECT * FROM secret WHERE k = mine.k) s;
-- => ERROR:  42501
SELECT 1 UNION SELECT k FROM secret;
-- => ERROR:  42501
SELECT * FROM closed;
-- => ERROR:  42501
SELECT * FROM shown;
-- => 1
SELECT * FROM shown FOR UPDATE;
-- => ERROR:  42501
SELECT * FROM shown, secret;
-- => ERROR:  42501
SELECT * FROM shown WHERE k IN (SELECT k FROM secret);
-- => ERROR:  42501
SELECT * FROM drawing;
-- => ERROR:  42501
EXPLAIN SELECT * FROM secret;
-- => ERROR:  42501
EXPLAIN ANALYZE DELETE FROM secret;
-- => ERROR:  42501
DECLARE c CURSOR WITH HOLD FOR SELECT * FROM secret;
-- => ERROR:  42501
CREATE TABLE own.stolen AS SELECT * FROM secret;
-- => ERROR:  42501
INSERT INTO own.mine SELECT k, v FROM secret;
-- => ERROR:  42501
UPDATE own.mine SET v = secret.v FROM secret;
-- => ERROR:  42501
DELETE FROM own.mine USING secret;
-- => ERROR:  42501
SELECT * FROM vault.t;
-- => ERROR:  42501
SET search_path = vault, public;
SELECT * FROM t;
-- => ERROR:  42P01
RESET search_path;

-- COPY.
COPY secret TO STDOUT;
-- => ERROR:  42501
COPY secret (k) TO STDOUT;
-- => ERROR:  42501
COPY (SELECT * FROM secret) TO STDOUT;
-- => ERROR:  42501
COPY (DELETE FROM blind RETURNING *) TO STDOUT;
-- => ERROR:  42501
COPY inbox TO STDOUT;
-- => ERROR:  42501
COPY inbox FROM STDIN;
2	b
\.
-- => COPY 1

-- Writing without being able to read.
INSERT INTO secret VALUES (2, 'b');
-- => ERROR:  42501
INSERT INTO inbox VALUES (3, 'c');
-- => INSERT 0 1
INSERT INTO inbox VALUES (4, 'd') RETURNING k;
-- => ERROR:  42501
INSERT INTO inbox VALUES (4, 'd') RETURNING 1;
-- => 1
-- => INSERT 0 1
INSERT INTO inbox VALUES (1, 'x') ON CONFLICT DO NOTHING;
-- => INSERT 0 0
INSERT INTO inbox VALUES (1, 'x') ON CONFLICT (k) DO NOTHING;
-- => ERROR:  42501
INSERT INTO inbox VALUES (1, 'x') ON CONFLICT (k) DO UPDATE SET v = 'y';
-- => ERROR:  42501
INSERT INTO blind VALUES (1, 'x') ON CONFLICT (k) DO UPDATE SET v = 'y';
-- => ERROR:  42501
INSERT INTO blind VALUES (1, 'x') ON CONFLICT ON CONSTRAINT blind_pkey DO UPDATE SET v = blind.v::int;
-- => ERROR:  42501
WITH gone AS (DELETE FROM secret) SELECT 1;
-- => ERROR:  42501
UPDATE blind SET v = 'z';
-- => UPDATE 1
UPDATE blind SET v = v;
-- => ERROR:  42501
UPDATE blind SET v = 'z' WHERE k = 1;
-- => ERROR:  42501
UPDATE blind SET v = (SELECT blind.v);
-- => ERROR:  42501
UPDATE blind SET v = 'z' RETURNING *;
-- => ERROR:  42501
UPDATE blind SET v = 'z' WHERE EXISTS (SELECT FROM shown WHERE shown.k = blind.k);
-- => ERROR:  42501
DELETE FROM blind WHERE v = 'z';
-- => ERROR:  42501
DELETE FROM blind USING shown WHERE shown.k = blind.k;
-- => ERROR:  42501
DELETE FROM blind RETURNING v;
-- => ERROR:  42501
DELETE FROM blind;
-- => DELETE 1
TRUNCATE parent CASCADE;
-- => ERROR:  42501
DELETE FROM parent;
-- => DELETE 1

-- A view has its owner's rights, and no more.
SELECT * FROM own.pane;
-- => ERROR:  42501
CREATE VIEW own.again AS SELECT * FROM shown;
SELECT * FROM own.again;
-- => 1

-- Sequences.
SELECT nextval('s');
-- => ERROR:  42501
SELECT nextval('s'::regclass);
-- => ERROR:  42501
SELECT nextval('secret_n_seq');
-- => ERROR:  42501
SELECT nextval('vault.s');
-- => ERROR:  42501
SELECT setval('s', 5);
-- => ERROR:  42501
SELECT currval('s');
-- => ERROR:  42501
SELECT lastval();
-- => 1
SELECT last_value FROM s;
-- => ERROR:  42501
SELECT last_value FROM readable;
-- => 1
SELECT nextval('readable');
-- => ERROR:  42501
SELECT setval('readable', 5);
-- => ERROR:  42501
SELECT sequencename, last_value FROM pg_sequences WHERE sequencename IN ('s', 'readable') ORDER BY 1;
-- => readable|1
-- => s|NULL
-- => s|NULL
INSERT INTO counted DEFAULT VALUES;
-- => ERROR:  42501
INSERT INTO counted (k) VALUES (1);
-- => INSERT 0 1
COPY counted (i) FROM STDIN;
7
\.
-- => ERROR:  42501
CREATE TABLE own.drawer (k int DEFAULT nextval('s'));
INSERT INTO own.drawer DEFAULT VALUES;
-- => ERROR:  42501
INSERT INTO own.mine VALUES (1, 'a');
-- => INSERT 0 1
ALTER TABLE own.mine ADD n int DEFAULT nextval('s');
-- => ERROR:  42501
ALTER SEQUENCE s RESTART;
-- => ERROR:  42501
ALTER SEQUENCE s OWNED BY own.mine.k;
-- => ERROR:  42501
DROP SEQUENCE s;
-- => ERROR:  42501

-- Definitions.
ALTER TABLE secret DROP v;
-- => ERROR:  42501
ALTER TABLE secret RENAME v TO w;
-- => ERROR:  42501
ALTER TABLE secret RENAME TO open;
-- => ERROR:  42501
ALTER TABLE secret OWNER TO eve;
-- => ERROR:  42501
ALTER TABLE secret SET SCHEMA own;
-- => ERROR:  42501
ALTER TABLE own.mine SET SCHEMA public;
-- => ERROR:  42501
ALTER TABLE own.mine OWNER TO bob;
-- => ERROR:  42501
ALTER TABLE own.mine ADD FOREIGN KEY (k) REFERENCES secret;
-- => ERROR:  42501
ALTER INDEX secret_v RENAME TO v;
-- => ERROR:  42501
ALTER VIEW closed RENAME TO open;
-- => ERROR:  42501
ALTER VIEW own.pane OWNER TO baton;
-- => ERROR:  42501
ALTER TYPE mood ADD VALUE 'bad';
-- => ERROR:  42501
ALTER TYPE mood RENAME TO temper;
-- => ERROR:  42501
ALTER SCHEMA vault RENAME TO open;
-- => ERROR:  42501
ALTER SCHEMA vault OWNER TO eve;
-- => ERROR:  42501
ALTER SCHEMA own OWNER TO bob;
-- => ERROR:  42501
CREATE OR REPLACE VIEW shown AS SELECT k, v FROM secret;
-- => ERROR:  42501
CREATE INDEX ON secret (k);
-- => ERROR:  42501
CREATE VIEW public.v AS SELECT 1;
-- => ERROR:  42501
CREATE SEQUENCE public.q;
-- => ERROR:  42501
CREATE TYPE public.e AS ENUM ();
-- => ERROR:  42501
CREATE TABLE public.t AS SELECT 1;
-- => ERROR:  42501
CREATE TABLE pg_catalog.t ();
-- => ERROR:  42501
COMMENT ON TABLE secret IS 'x';
-- => ERROR:  42501
COMMENT ON COLUMN secret.v IS 'x';
-- => ERROR:  42501
COMMENT ON SCHEMA vault IS 'x';
-- => ERROR:  42501
DROP INDEX secret_v;
-- => ERROR:  42501
DROP VIEW closed;
-- => ERROR:  42501
DROP TYPE mood;
-- => ERROR:  42501
DROP SCHEMA vault CASCADE;
-- => ERROR:  42501
GRANT SELECT ON secret TO eve;
-- => ERROR:  42501
GRANT USAGE ON SCHEMA vault TO eve;
-- => ERROR:  42501

-- Roles.
GRANT baton TO eve;
-- => ERROR:  42501
ALTER ROLE bob PASSWORD 'x';
-- => ERROR:  42501
ALTER ROLE baton PASSWORD 'x';
-- => ERROR:  42501
ALTER ROLE eve PASSWORD 'x' SUPERUSER;
-- => ERROR:  42501
DROP ROLE bob;
-- => ERROR:  42501
SET ROLE bob;
-- => ERROR:  42501
SELECT set_config('role', 'baton', false);
-- => ERROR:  42501
SELECT set_config('is_superuser', 'on', false);
-- => ERROR:  55P02

-- Catalogs.
SELECT DISTINCT rolpassword FROM pg_roles;
-- => ********
SELECT DISTINCT passwd FROM pg_user;
-- => ********
SELECT table_name FROM information_schema.tables WHERE table_schema = 'public' ORDER BY 1;
-- => blind
-- => counted
-- => drawing
-- => inbox
-- => parent
-- => shown
SELECT count(*) FROM information_schema.columns WHERE table_name = 'secret';
-- => 0
SELECT view_definition FROM information_schema.views WHERE table_name = 'shown';
-- => NULL
DELETE FROM pg_class;
-- => ERROR:  42501
RESET SESSION AUTHORIZATION;
SELECT * FROM own.pane;
-- => ERROR:  42501
SELECT count(*) FROM child;
-- => 0
DROP SCHEMA own, vault, public CASCADE;
DROP ROLE eve, bob;
CREATE SCHEMA public;
-- A conflict on a named constraint tells of its columns.
RESET ROLE;
CREATE ROLE first_owner;
CREATE TABLE public.handed (k int PRIMARY KEY);
GRANT INSERT ON public.handed TO first_owner;
SET ROLE first_owner;
INSERT INTO public.handed VALUES (1) ON CONFLICT DO NOTHING;
-- => ERROR:  42501
INSERT INTO public.handed VALUES (1) ON CONFLICT ON CONSTRAINT handed_pkey DO NOTHING;
-- => ERROR:  42501
RESET ROLE;
-- A grant to a role ends when that role has owned the object and given it up.
CREATE SCHEMA handed;
GRANT CREATE ON SCHEMA handed TO first_owner;
ALTER TABLE public.handed OWNER TO first_owner;
ALTER TABLE public.handed OWNER TO baton;
ALTER SCHEMA handed OWNER TO first_owner;
ALTER SCHEMA handed OWNER TO baton;
SELECT has_table_privilege('first_owner', 'public.handed', 'INSERT'), has_schema_privilege('first_owner', 'handed', 'CREATE');
-- => f|f
DROP SCHEMA handed;
DROP ROLE first_owner;
-- Locking through a view takes UPDATE on the view, and its owner's UPDATE on what it reads.
RESET ROLE;
CREATE ROLE view_locker;
CREATE ROLE view_maker;
CREATE SCHEMA locking AUTHORIZATION view_maker;
GRANT USAGE ON SCHEMA locking TO view_locker;
SET search_path = locking;
CREATE TABLE base AS SELECT 1 AS id;
-- => SELECT 1
CREATE VIEW may_lock AS TABLE base;
CREATE VIEW may_read AS TABLE base;
GRANT SELECT, UPDATE ON may_lock TO view_locker, view_maker;
GRANT SELECT ON may_read TO view_locker, view_maker;
SET ROLE view_maker;
CREATE VIEW over_lock AS TABLE may_lock;
CREATE VIEW over_read AS TABLE may_read;
GRANT SELECT, UPDATE ON over_lock, over_read TO view_locker;
SET ROLE view_locker;
SELECT * FROM may_lock FOR UPDATE;
-- => 1
SELECT * FROM (TABLE over_lock) s FOR SHARE;
-- => 1
SELECT * FROM may_lock a, may_read b FOR UPDATE OF a;
-- => 1|1
RESET ROLE;
GRANT UPDATE ON base TO view_locker;
SET ROLE view_locker;
SELECT * FROM may_read FOR UPDATE;
-- => ERROR:  42501
SELECT * FROM over_read FOR UPDATE;
-- => ERROR:  42501
RESET ROLE;
DROP SCHEMA locking CASCADE;
DROP ROLE view_locker, view_maker;

-- A grant on all system tables opens the one that is closed, if its owner makes it.
RESET SESSION AUTHORIZATION;
RESET ROLE;
CREATE ROLE onlooker;
SET ROLE onlooker;
SELECT count(*) > 0 FROM pg_authid;
-- => ERROR:  42501
RESET ROLE;
GRANT SELECT ON ALL TABLES IN SCHEMA pg_catalog TO onlooker;
SET ROLE onlooker;
SELECT count(*) > 0, has_table_privilege('pg_authid', 'SELECT') FROM pg_authid;
-- => t|t
SELECT count(*) FROM pg_namespace WHERE nspacl::text LIKE '%onlooker%';
-- => 0
RESET ROLE;
DROP ROLE onlooker;
-- => ERROR:  2BP01
REVOKE ALL ON ALL TABLES IN SCHEMA pg_catalog FROM onlooker;
SELECT has_table_privilege('onlooker', 'pg_authid', 'SELECT');
-- => f
DROP ROLE onlooker;
-- Any revoke that covers that table closes it again.
CREATE ROLE monitor;
CREATE ROLE bystander;
GRANT SELECT ON ALL TABLES IN SCHEMA information_schema, pg_catalog TO monitor;
REVOKE UPDATE ON pg_authid FROM monitor;
SET ROLE bystander;
REVOKE SELECT ON pg_authid FROM monitor;
-- => ERROR:  42501
RESET ROLE;
SELECT has_table_privilege('monitor', 'pg_authid', 'SELECT');
-- => t
REVOKE SELECT ON pg_authid FROM monitor;
SELECT has_table_privilege('monitor', 'pg_authid', 'SELECT');
-- => f
GRANT SELECT ON ALL TABLES IN SCHEMA information_schema, pg_catalog TO monitor;
REVOKE SELECT ON ALL TABLES IN SCHEMA information_schema, pg_catalog FROM monitor, bystander;
SELECT has_table_privilege('monitor', 'pg_authid', 'SELECT');
-- => f
DROP ROLE monitor, bystander;
