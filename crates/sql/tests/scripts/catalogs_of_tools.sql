CREATE ROLE "ct=""odd"" one/";
CREATE ROLE "CtPlain";
CREATE TABLE t (k int);
GRANT SELECT, UPDATE ON t TO "ct=""odd"" one/" WITH GRANT OPTION;
GRANT DELETE, INSERT (k) ON t TO public;
SET ROLE "ct=""odd"" one/";
GRANT UPDATE ON t TO "CtPlain";
RESET ROLE;
SELECT grantor::regrole, grantee::regrole, privilege_type, is_grantable FROM pg_class, aclexplode(relacl)
    WHERE relname = 't';
-- => baton|baton|INSERT|f
-- => baton|baton|SELECT|f
-- => baton|baton|UPDATE|f
-- => baton|baton|DELETE|f
-- => baton|baton|TRUNCATE|f
-- => baton|baton|REFERENCES|f
-- => baton|baton|TRIGGER|f
-- => baton|"ct=""odd"" one/"|SELECT|t
-- => baton|"ct=""odd"" one/"|UPDATE|t
-- => baton|-|DELETE|f
-- => "ct=""odd"" one/"|"CtPlain"|UPDATE|f
SELECT (item).grantee, (item).privilege_type FROM
    (SELECT aclexplode(attacl) item FROM pg_attribute WHERE attrelid = 't'::regclass) items;
-- => 0|INSERT
SELECT grantee, privilege_type FROM aclexplode(acldefault('d', 10));
-- => 0|TEMPORARY
-- => 0|CONNECT
-- => 10|CREATE
-- => 10|TEMPORARY
-- => 10|CONNECT
SELECT count(*) FROM aclexplode(NULL);
-- => 0
SELECT aclexplode('{nobody=r/baton}');
-- => ERROR:  42704
SELECT aclexplode('{baton=q/baton}');
-- => ERROR:  22P02
SELECT aclexplode('{NULL}');
-- => ERROR:  22004
SELECT setting FROM pg_show_all_settings() WHERE name = 'bytea_output';
-- => hex
SELECT count(*) FROM pg_catalog.pg_show_all_settings() s WHERE s.short_desc IS NULL;
-- => 0
SELECT pg_is_wal_replay_paused();
-- => ERROR:  55000
SELECT gss_authenticated, principal, encrypted FROM pg_stat_gssapi WHERE pid = pg_backend_pid();
-- => f|NULL|f
SELECT numbackends, conflicts FROM pg_stat_database WHERE datname = current_database();
-- => 1|0
SELECT confl_lock FROM pg_stat_database_conflicts WHERE datname = current_database();
-- => 0
DROP TABLE t;
DROP ROLE "ct=""odd"" one/", "CtPlain";
