-- Two ordinary roles run DDL. One owns a schema, and the other a table in it.
CREATE ROLE names_host;
CREATE ROLE names_guest;
CREATE SCHEMA names_home AUTHORIZATION names_host;
GRANT names_guest TO names_host;
SET search_path = names_home;
SET ROLE names_host;
GRANT USAGE, CREATE ON SCHEMA names_home TO names_guest;
-- Only those who may create a schema may name one, or give one away.
ALTER SCHEMA names_home RENAME TO baton;
-- => ERROR:  42501
ALTER SCHEMA names_home OWNER TO names_guest;
-- => ERROR:  42501
ALTER SCHEMA names_home OWNER TO names_host;
SET ROLE names_guest;
CREATE TABLE t (k int NOT NULL, v int);
CREATE INDEX by_v ON t (v);
CREATE UNIQUE INDEX by_k ON t (k);
CREATE VIEW w AS SELECT 1;
CREATE SEQUENCE s;
CREATE TYPE e AS ENUM ();
ALTER TABLE t RENAME TO e;
-- => ERROR:  42710
ALTER VIEW w RENAME TO e;
-- => ERROR:  42710
SET ROLE names_host;
REVOKE CREATE ON SCHEMA names_home FROM names_guest;
SET ROLE names_guest;
-- Bringing a name into a schema takes the right to create there.
ALTER TABLE t RENAME TO u;
-- => ERROR:  42501
ALTER VIEW w RENAME TO u;
-- => ERROR:  42501
ALTER SEQUENCE s RENAME TO u;
-- => ERROR:  42501
ALTER INDEX by_v RENAME TO u;
-- => ERROR:  42501
CREATE INDEX ON t (k, v);
-- => ERROR:  42501
CREATE INDEX CONCURRENTLY ON t (k, v);
-- => ERROR:  42501
ALTER TABLE t ADD UNIQUE (v);
-- => ERROR:  42501
ALTER TABLE t ADD PRIMARY KEY (k);
-- => ERROR:  42501
ALTER TABLE t ADD id serial;
-- => ERROR:  42501
ALTER TABLE t ALTER k ADD GENERATED ALWAYS AS IDENTITY;
-- => ERROR:  42501
ALTER TYPE e RENAME TO u;
-- Its owner may still change a table in other ways.
ALTER TABLE t ADD c int CHECK (c > 0), ALTER v TYPE text;
ALTER TABLE t ADD UNIQUE USING INDEX by_k;
ALTER TABLE t RENAME c TO d;
REINDEX TABLE t;
REINDEX TABLE CONCURRENTLY t;
DROP INDEX by_v;
-- A schema's owner may drop what others own in it, and may not change it.
RESET ROLE;
REVOKE names_guest FROM names_host;
SET ROLE names_host;
ALTER TABLE t ADD z int;
-- => ERROR:  42501
DROP TABLE t;
DROP VIEW w;
DROP SEQUENCE s;
DROP TYPE u;
RESET ROLE;
DROP SCHEMA names_home CASCADE;
DROP ROLE names_host, names_guest;
