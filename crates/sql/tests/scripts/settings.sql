SHOW DateStyle;
-- => ISO, MDY
SHOW search_path;
-- => "$user", public
SET statement_timeout = 90000;
SHOW statement_timeout;
-- => 90s
SET statement_timeout TO '0.5min';
SHOW statement_timeout;
-- => 30s
SET statement_timeout = 'soon';
-- => ERROR:  22023
SET statement_timeout = -1;
-- => ERROR:  22023
SET statement_timeout = DEFAULT;
SHOW statement_timeout;
-- => 0
SET no_such_setting = 1;
-- => ERROR:  42704
SHOW no_such_setting;
-- => ERROR:  42704
SET server_version = '9';
-- => ERROR:  55P02
SET enable_seqscan = maybe;
-- => ERROR:  22023
SET enable_seqscan = false;
SHOW ENABLE_SEQSCAN;
-- => off
SET search_path = "A b", '$user', Public;
SHOW search_path;
-- => "A b", "$user", public
SELECT current_schema(), current_schemas(true);
-- => public|{pg_catalog,public}
SELECT set_config('search_path', '', false);
-- =>
SELECT current_schema;
-- => NULL
CREATE TABLE t (k int);
-- => ERROR:  3F000
RESET search_path;
SET TIME ZONE 'Europe/Paris';
SELECT '2024-07-01 00:00+00'::timestamptz;
-- => 2024-07-01 02:00:00+02
SET TIME ZONE 'Nowhere/Land';
-- => ERROR:  22023
SET timezone = UTC;
-- Settings belong to transactions.
SET app.tenant = 'one';
BEGIN;
SET app.tenant = 'two';
SAVEPOINT s;
SET app.tenant = 'three';
ROLLBACK TO s;
SET LOCAL app.tenant = 'four';
SHOW app.tenant;
-- => four
COMMIT;
SHOW app.tenant;
-- => two
BEGIN;
SET app.tenant = 'five';
SELECT 1 / 0;
-- => ERROR:  22012
COMMIT;
-- => ROLLBACK
SELECT current_setting('app.tenant'), current_setting('app.other', true);
-- => two|NULL
SELECT current_setting('app.other');
-- => ERROR:  42704
SET LOCAL app.tenant = 'six';
-- => WARNING:  25P01
SELECT set_config('app.tenant', 'seven', true), current_setting('app.tenant');
-- => seven|seven
SHOW app.tenant;
-- => two
RESET ALL;
SHOW app.tenant;
-- =>
SELECT current_user, session_user, pg_is_in_recovery();
-- => baton|baton|f

-- A NULL value resets a setting, and a NULL third argument is false.
SELECT set_config('app.tenant', 'acme', NULL);
-- => acme
SELECT current_setting('app.tenant');
-- => acme
SELECT set_config('app.tenant', NULL, false) = '';
-- => t
SELECT current_setting('app.tenant') = '';
-- => t
SELECT set_config(NULL, 'acme', false);
-- => ERROR:  22004

-- A custom setting is empty once its transaction or its savepoint has ended.
BEGIN;
SET LOCAL kept.one = 1;
SAVEPOINT s;
SET kept.two = 2;
ROLLBACK TO s;
COMMIT;
BEGIN;
SET kept.three = 3;
ROLLBACK;
SELECT current_setting('kept.one'), current_setting('kept.two', true), current_setting('kept.three'), current_setting('kept.four', true);
-- => |||NULL
