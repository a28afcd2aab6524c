CREATE ROLE readers;
CREATE USER app PASSWORD 'secret' IN ROLE readers;
CREATE ROLE app;
-- => ERROR:  42710
CREATE ROLE pg_mine;
-- => ERROR:  42939
GRANT app TO readers;
-- => ERROR:  0LP01
CREATE TABLE t (k int PRIMARY KEY, v text);
CREATE TABLE hidden (k int PRIMARY KEY);
CREATE VIEW shown AS SELECT count(*) FROM hidden;
CREATE SEQUENCE s;
CREATE SCHEMA closed;
CREATE TABLE closed.t (k int);
GRANT SELECT ON t, shown, closed.t TO readers;
GRANT INSERT ON TABLE t TO app;
GRANT USAGE ON t TO app;
-- => ERROR:  0LP01
GRANT SELECT ON t TO nobody;
-- => ERROR:  42704
SET SESSION AUTHORIZATION app;
SELECT current_user, session_user, current_setting('is_superuser');
-- => app|app|off
INSERT INTO t VALUES (1, 'a');
-- => INSERT 0 1
SELECT * FROM t;
-- => 1|a
SELECT * FROM shown;
-- => 0
SELECT * FROM hidden;
-- => ERROR:  42501
SELECT * FROM closed.t;
-- => ERROR:  42501
SELECT * FROM t FOR UPDATE;
-- => ERROR:  42501
UPDATE t SET v = 'b';
-- => ERROR:  42501
DELETE FROM t;
-- => ERROR:  42501
TRUNCATE t;
-- => ERROR:  42501
COPY hidden TO STDOUT;
-- => ERROR:  42501
SELECT nextval('s');
-- => ERROR:  42501
ALTER TABLE t ADD x int;
-- => ERROR:  42501
CREATE INDEX ON t (v);
-- => ERROR:  42501
DROP TABLE t;
-- => ERROR:  42501
CREATE TABLE mine (k int);
-- => ERROR:  42501
CREATE SCHEMA mine;
-- => ERROR:  42501
CREATE ROLE other;
-- => ERROR:  42501
ALTER ROLE app SUPERUSER;
-- => ERROR:  42501
ALTER ROLE readers PASSWORD 'x';
-- => ERROR:  42501
ALTER ROLE app PASSWORD 'new';
CHECKPOINT;
-- => ERROR:  42501
BEGIN;
LOCK t IN ACCESS SHARE MODE;
LOCK t;
-- => ERROR:  42501
ROLLBACK;
SET ROLE baton;
-- => ERROR:  42501
SET ROLE readers;
SELECT current_user, session_user;
-- => readers|app
INSERT INTO t VALUES (2, 'b');
-- => ERROR:  42501
RESET SESSION AUTHORIZATION;
GRANT CREATE ON SCHEMA public TO app;
GRANT USAGE ON SCHEMA closed TO public;
GRANT ALL ON ALL SEQUENCES IN SCHEMA public TO app;
REVOKE SELECT ON ALL TABLES IN SCHEMA public FROM readers;
SET ROLE app;
SELECT * FROM t;
-- => ERROR:  42501
SELECT nextval('s'), count(*) FROM closed.t;
-- => 1|0
CREATE TABLE mine (k serial, h int REFERENCES hidden);
-- => ERROR:  42501
CREATE TABLE mine (k serial);
INSERT INTO mine DEFAULT VALUES RETURNING k;
-- => 1
-- => INSERT 0 1
ALTER TABLE mine OWNER TO baton;
-- => ERROR:  42501
RESET ROLE;
DROP ROLE app;
-- => ERROR:  2BP01
ALTER TABLE mine OWNER TO readers;
ALTER ROLE app NOINHERIT;
SET ROLE app;
SELECT * FROM mine;
-- => ERROR:  42501
RESET ROLE;
DROP TABLE t, mine;
DROP SCHEMA closed CASCADE;
REVOKE ALL ON s FROM app;
REVOKE ALL ON SCHEMA public FROM app;
DROP ROLE app, readers;
DROP ROLE app;
-- => ERROR:  42704
DROP ROLE IF EXISTS app;
DROP ROLE baton;
-- => ERROR:  55006
-- Privileges on what is yet to be made.
CREATE ROLE later;
ALTER DEFAULT PRIVILEGES IN SCHEMA public GRANT SELECT, INSERT ON TABLES TO later;
ALTER DEFAULT PRIVILEGES FOR ROLE baton GRANT USAGE ON SEQUENCES TO later;
SELECT defaclobjtype, defaclacl FROM pg_default_acl ORDER BY 1;
-- => S|{baton=rwU/baton,later=U/baton}
-- => r|{later=ar/baton}
CREATE TABLE t (k serial);
ALTER DEFAULT PRIVILEGES IN SCHEMA public REVOKE ALL ON TABLES FROM later;
CREATE TABLE u (k int);
SET ROLE later;
INSERT INTO t DEFAULT VALUES RETURNING k, currval('t_k_seq');
-- => 1|1
-- => INSERT 0 1
SELECT * FROM u;
-- => ERROR:  42501
ALTER DEFAULT PRIVILEGES FOR ROLE baton GRANT ALL ON TABLES TO later;
-- => ERROR:  42501
RESET ROLE;
DROP TABLE t;
DROP ROLE later;
-- => ERROR:  2BP01
ALTER DEFAULT PRIVILEGES REVOKE ALL ON SEQUENCES FROM later;
DROP ROLE later;
