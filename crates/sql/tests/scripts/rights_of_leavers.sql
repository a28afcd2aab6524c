CREATE ROLE le_old;
CREATE ROLE le_new;
CREATE ROLE le_reader;
GRANT CREATE ON DATABASE baton TO le_old;
CREATE TABLE shared (k int, secret int);
GRANT SELECT (k), DELETE ON shared TO le_old;
CREATE POLICY only_old ON shared TO le_old USING (true);
CREATE POLICY for_both ON shared TO le_old, le_reader USING (true);
ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO le_old;
SET ROLE le_old;
ALTER DEFAULT PRIVILEGES REVOKE EXECUTE ON FUNCTIONS FROM public;
CREATE SCHEMA le;
CREATE TYPE le.mood AS ENUM ('calm');
CREATE DOMAIN le.known AS le.mood NOT NULL;
CREATE TYPE le.pair AS (a int, b le.mood);
CREATE FUNCTION le.one(le.mood) RETURNS int LANGUAGE sql RETURN 1;
CREATE TABLE le.parent (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY, mood le.known, n int DEFAULT le.one('calm'));
CREATE TABLE le.child (id serial REFERENCES le.parent) PARTITION BY LIST (id);
CREATE TABLE le.part PARTITION OF le.child DEFAULT;
CREATE VIEW le.shown AS TABLE le.parent;
GRANT SELECT ON le.parent TO le_reader;
REASSIGN OWNED BY le_old TO le_new;
-- => ERROR:  42501
SET ROLE le_reader;
REASSIGN OWNED BY le_old TO le_reader;
-- => ERROR:  42501
DROP OWNED BY le_old;
-- => ERROR:  42501
RESET ROLE;
REASSIGN OWNED BY baton TO le_new;
-- => ERROR:  2BP01
DROP OWNED BY baton;
-- => ERROR:  2BP01
DROP OWNED BY le_nobody;
-- => ERROR:  42704
REASSIGN OWNED BY le_old TO le_new;
SELECT relname, relowner::regrole, relacl FROM pg_class WHERE relnamespace = 'le'::regnamespace ORDER BY 1;
-- => child|le_new|NULL
-- => child_id_seq|le_new|NULL
-- => pair|le_new|NULL
-- => parent|le_new|{le_new=arwdDxt/le_new,le_reader=r/le_new}
-- => parent_id_seq|le_new|NULL
-- => parent_pkey|le_new|NULL
-- => part|le_new|NULL
-- => shown|le_new|NULL
SELECT typname, typowner::regrole FROM pg_type WHERE typname IN ('mood', 'known', 'pair') ORDER BY 1;
-- => known|le_new
-- => mood|le_new
-- => pair|le_new
SELECT proowner::regrole, proacl, nspowner::regrole FROM pg_proc JOIN pg_namespace n ON n.oid = pronamespace
    WHERE nspname = 'le';
-- => le_new|{le_new=X/le_new}|le_new
-- Its privileges are left.
DROP ROLE le_old;
-- => ERROR:  2BP01
DROP OWNED BY le_old;
SELECT policyname, roles FROM pg_policies;
-- => for_both|{le_reader}
SELECT count(*) FROM pg_default_acl;
-- => 0
DROP ROLE le_old;
-- Others' objects go only with CASCADE.
CREATE VIEW onlooker AS TABLE le.shown;
DROP OWNED BY le_new;
-- => ERROR:  2BP01
DROP VIEW onlooker;
CREATE TABLE le.lodger ();
DROP OWNED BY le_new RESTRICT;
-- => ERROR:  2BP01
BEGIN;
DROP OWNED BY le_new CASCADE;
SELECT to_regclass('le.lodger');
-- => NULL
ROLLBACK;
DROP TABLE le.lodger;
DROP OWNED BY le_new, le_reader;
SELECT to_regnamespace('le'), count(*) FROM pg_policies;
-- => NULL|0
DROP ROLE le_new, le_reader;
