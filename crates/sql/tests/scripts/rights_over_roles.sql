CREATE ROLE or_keeper CREATEROLE;
CREATE ROLE or_root SUPERUSER;
CREATE ROLE or_feed REPLICATION;
SET SESSION AUTHORIZATION or_keeper;
CREATE ROLE or_team;
CREATE USER or_ann CREATEDB NOSUPERUSER CONNECTION LIMIT 3 VALID UNTIL '2031-02-03 04:05+00' IN ROLE or_team;
CREATE USER or_bob VALID UNTIL 'infinity';
CREATE ROLE or_leads ADMIN or_ann ROLE or_bob;
CREATE ROLE or_no SUPERUSER;
-- => ERROR:  42501
CREATE ROLE or_no BYPASSRLS;
-- => ERROR:  42501
CREATE ROLE or_no REPLICATION;
-- => ERROR:  42501
CREATE ROLE or_no CONNECTION LIMIT -2;
-- => ERROR:  22023
CREATE ROLE or_no VALID UNTIL 'soon';
-- => ERROR:  22007
ALTER ROLE or_keeper SUPERUSER;
-- => ERROR:  42501
ALTER ROLE or_ann NOSUPERUSER;
-- => ERROR:  42501
ALTER ROLE or_ann BYPASSRLS;
-- => ERROR:  42501
ALTER ROLE or_root PASSWORD 'mine';
-- => ERROR:  42501
ALTER ROLE or_feed PASSWORD 'mine';
-- => ERROR:  42501
ALTER ROLE or_root RENAME TO or_no;
-- => ERROR:  42501
ALTER ROLE or_root SET search_path = mine;
-- => ERROR:  42501
ALTER ROLE ALL SET search_path = mine;
-- => ERROR:  42501
ALTER ROLE pg_monitor LOGIN;
-- => ERROR:  42939
ALTER ROLE pg_monitor RENAME TO or_no;
-- => ERROR:  42939
ALTER ROLE pg_monitor SET search_path = mine;
-- => ERROR:  42939
GRANT or_root TO or_keeper;
-- => ERROR:  42501
GRANT or_team TO or_bob GRANTED BY or_ann;
-- => ERROR:  42501
DROP ROLE or_root;
-- => ERROR:  42501
DROP ROLE pg_monitor;
-- => ERROR:  2BP01
ALTER ROLE or_bob PASSWORD 'secret' CONNECTION LIMIT 1;
ALTER ROLE or_bob SET timezone = 'Asia/Tokyo';
CREATE ROLE or_brief;
ALTER ROLE or_brief RENAME TO or_briefer;
DROP ROLE or_briefer;
SELECT rolname, rolcreaterole, rolreplication, rolconnlimit, rolvaliduntil FROM pg_roles
    WHERE rolname LIKE 'or\_%' ORDER BY 1;
-- => or_ann|f|f|3|2031-02-03 04:05:00+00
-- => or_bob|f|f|1|infinity
-- => or_feed|f|t|-1|NULL
-- => or_keeper|t|f|-1|NULL
-- => or_leads|f|f|-1|NULL
-- => or_root|f|f|-1|NULL
-- => or_team|f|f|-1|NULL
-- The admin option.
SET SESSION AUTHORIZATION or_ann;
CREATE ROLE or_no;
-- => ERROR:  42501
ALTER ROLE or_ann VALID UNTIL 'infinity';
-- => ERROR:  42501
ALTER ROLE or_ann CONNECTION LIMIT -1;
-- => ERROR:  42501
ALTER ROLE or_bob PASSWORD 'mine';
-- => ERROR:  42501
GRANT or_team TO or_bob;
-- => ERROR:  42501
GRANT or_ann TO or_bob;
-- => ERROR:  42501
GRANT or_leads TO or_team WITH ADMIN OPTION;
GRANT or_leads TO or_leads;
-- => ERROR:  0LP01
REVOKE or_leads FROM or_bob;
REVOKE or_leads FROM or_bob;
-- => WARNING:  01000
BEGIN;
GRANT or_leads TO or_bob;
SELECT pg_has_role('or_bob', 'or_leads', 'MEMBER');
-- => t
ROLLBACK;
SELECT roleid::regrole, member::regrole, grantor::regrole, admin_option FROM pg_auth_members
    WHERE roleid::regrole::text LIKE 'or\_%' ORDER BY roleid::regrole::text, member::regrole::text;
-- => or_leads|or_ann|or_keeper|t
-- => or_leads|or_team|or_ann|t
-- => or_team|or_ann|or_keeper|f
REVOKE ADMIN OPTION FOR or_leads FROM or_ann;
SELECT pg_has_role('or_leads', 'MEMBER WITH ADMIN OPTION'), pg_has_role('or_team', 'USAGE WITH ADMIN OPTION');
-- => t|f
REVOKE ADMIN OPTION FOR or_leads FROM or_team;
GRANT or_leads TO or_bob;
-- => ERROR:  42501
SELECT role_name FROM information_schema.enabled_roles ORDER BY 1;
-- => or_ann
-- => or_leads
-- => or_team
RESET SESSION AUTHORIZATION;
-- The predefined roles.
SELECT oid, rolname FROM pg_roles WHERE rolname LIKE 'pg\_%' ORDER BY 1;
-- => 3373|pg_monitor
-- => 3374|pg_read_all_settings
-- => 3375|pg_read_all_stats
-- => 3377|pg_stat_scan_tables
-- => 4200|pg_signal_backend
-- => 4544|pg_checkpoint
-- => 4569|pg_read_server_files
-- => 4570|pg_write_server_files
-- => 4571|pg_execute_server_program
-- => 6171|pg_database_owner
-- => 6181|pg_read_all_data
-- => 6182|pg_write_all_data
CREATE SCHEMA or_closed;
CREATE TABLE or_closed.t (k serial);
CREATE TABLE or_closed.guarded AS SELECT 1 AS k;
-- => SELECT 1
ALTER TABLE or_closed.guarded ENABLE ROW LEVEL SECURITY;
GRANT pg_write_all_data, pg_checkpoint TO or_ann;
GRANT pg_read_all_data, pg_monitor TO or_bob;
SET ROLE or_ann;
INSERT INTO or_closed.t DEFAULT VALUES;
-- => INSERT 0 1
UPDATE or_closed.t SET k = 7;
-- => UPDATE 1
SELECT * FROM or_closed.t;
-- => ERROR:  42501
TRUNCATE or_closed.t;
-- => ERROR:  42501
CHECKPOINT;
SET ROLE or_bob;
SELECT * FROM or_closed.t;
-- => 7
SELECT count(*) FROM or_closed.guarded;
-- => 0
SELECT last_value FROM or_closed.t_k_seq;
-- => 1
DELETE FROM or_closed.t;
-- => ERROR:  42501
CREATE TABLE or_closed.mine ();
-- => ERROR:  42501
CHECKPOINT;
-- => ERROR:  42501
SELECT pg_has_role('pg_read_all_stats', 'USAGE'), has_schema_privilege('or_closed', 'USAGE'),
    has_table_privilege('or_closed.t', 'SELECT'), has_table_privilege('or_closed.t', 'INSERT');
-- => t|t|t|f
RESET ROLE;
DROP SCHEMA or_closed CASCADE;
DROP ROLE or_keeper, or_root, or_feed, or_team, or_ann, or_bob, or_leads;
