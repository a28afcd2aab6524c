-- Making, changing and dropping policies, and what they depend on.
CREATE ROLE rd_clerk;
CREATE ROLE rd_audit LOGIN BYPASSRLS;
CREATE TABLE t (id int PRIMARY KEY, tenant text, spare int);
CREATE TABLE member (spare int, who name, tenant text);
CREATE VIEW v AS SELECT 1 AS one;
CREATE TYPE mood AS ENUM ('calm');
CREATE FUNCTION yes(int) RETURNS bool LANGUAGE sql AS 'SELECT true';
INSERT INTO t VALUES (1, 'a'), (2, 'b');
-- => INSERT 0 2
INSERT INTO member VALUES (0, 'rd_clerk', 'b');
-- => INSERT 0 1
GRANT SELECT ON t, member TO public;
ALTER TABLE t ENABLE ROW LEVEL SECURITY;
CREATE POLICY p ON t AS RESTRICTIVE FOR UPDATE TO rd_clerk, rd_audit USING (id > 0) WITH CHECK (tenant = 'a');
CREATE POLICY bare ON t;
CREATE POLICY p ON t;
-- => ERROR:  42710
CREATE POLICY q ON v;
-- => ERROR:  42809
CREATE POLICY q ON nothing;
-- => ERROR:  42P01
CREATE POLICY q ON pg_class;
-- => ERROR:  42501
CREATE POLICY q ON t AS LENIENT;
-- => ERROR:  42601
CREATE POLICY q ON t TO nobody;
-- => ERROR:  42704
CREATE POLICY q ON t FOR SELECT WITH CHECK (true);
-- => ERROR:  42601
CREATE POLICY q ON t FOR INSERT USING (true);
-- => ERROR:  42601
CREATE POLICY q ON t USING (id);
-- => ERROR:  42804
CREATE POLICY q ON t USING (missing);
-- => ERROR:  42703
CREATE POLICY q ON t USING (count(*) > 0);
-- => ERROR:  42803
CREATE POLICY q ON t USING (rank() OVER () > 0);
-- => ERROR:  42P20
CREATE POLICY q ON t USING (generate_series(1, 2) > 0);
-- => ERROR:  0A000
CREATE POLICY q ON t USING (id = $1);
-- => ERROR:  42P02
COMMENT ON POLICY p ON t IS 'why';
SELECT * FROM pg_policies ORDER BY policyname;
-- => public|t|bare|PERMISSIVE|{public}|ALL|NULL|NULL
-- => public|t|p|RESTRICTIVE|{rd_audit,rd_clerk}|UPDATE|(id > 0)|(tenant = 'a'::text)
SELECT polname, polcmd, polpermissive, polroles::regrole[], pg_get_expr(polqual, polrelid), obj_description(oid, 'pg_policy') FROM pg_policy ORDER BY 1;
-- => bare|*|t|{-}|NULL|NULL
-- => p|w|f|{rd_clerk,rd_audit}|(id > 0)|why
SELECT relrowsecurity, relforcerowsecurity, rowsecurity FROM pg_class JOIN pg_tables ON tablename = relname WHERE relname = 't';
-- => t|f|t
SELECT rolbypassrls, usebypassrls FROM pg_roles JOIN pg_user ON usename = rolname WHERE rolname = 'rd_audit';
-- => t|t
DROP ROLE rd_audit;
-- => ERROR:  2BP01
ALTER POLICY p ON t TO public USING (id > 1);
ALTER POLICY p ON t RENAME TO bare;
-- => ERROR:  42710
ALTER POLICY p ON t RENAME TO q;
ALTER POLICY p ON t USING (true);
-- => ERROR:  42704
DROP POLICY bare ON t CASCADE;
DROP POLICY bare ON t;
-- => ERROR:  42704
DROP POLICY IF EXISTS bare ON t;
DROP POLICY IF EXISTS bare ON nothing;
SELECT * FROM pg_policies;
-- => public|t|q|RESTRICTIVE|{public}|UPDATE|(id > 1)|(tenant = 'a'::text)
DROP ROLE rd_audit;
SET ROLE rd_clerk;
CREATE POLICY mine ON t USING (true);
-- => ERROR:  42501
ALTER POLICY q ON t USING (true);
-- => ERROR:  42501
DROP POLICY q ON t;
-- => ERROR:  42501
ALTER TABLE t DISABLE ROW LEVEL SECURITY;
-- => ERROR:  42501
ALTER ROLE rd_clerk BYPASSRLS;
-- => ERROR:  42501
RESET ROLE;
DROP POLICY q ON t;

-- A policy keeps its meaning, and so does the text that is shown for it.
CREATE POLICY p ON t USING (EXISTS (SELECT * FROM member WHERE member.tenant = t.tenant AND who = current_user AND id > 0)
  AND to_jsonb(t.*) ? 'id' AND t.tableoid > 0 AND (SELECT own.tenant FROM (SELECT t.*) own) = 'b');
ALTER TABLE member ADD id int DEFAULT 0;
ALTER TABLE member RENAME who TO whom;
ALTER TABLE member RENAME TO staff;
ALTER TABLE t RENAME tenant TO whom;
ALTER TABLE t RENAME TO member;
SET ROLE rd_clerk;
SELECT id FROM member;
-- => 2
RESET ROLE;
DO $$ BEGIN EXECUTE format('ALTER POLICY p ON member USING (%s)', (SELECT qual FROM pg_policies)); END $$;
SET ROLE rd_clerk;
SELECT id FROM member;
-- => 2
RESET ROLE;
ALTER TABLE member RENAME TO t;

-- Dependencies.
ALTER POLICY p ON t USING (whom IN (SELECT tenant FROM staff));
CREATE POLICY by_view ON t USING (EXISTS (TABLE v));
CREATE POLICY by_function ON t USING (yes(id));
CREATE POLICY by_type ON t USING ('calm'::mood IS NULL);
CREATE POLICY by_column ON t USING (spare > 0);
CREATE POLICY by_table ON t USING (EXISTS (SELECT FROM staff));
CREATE POLICY by_itself ON t FOR DELETE USING (EXISTS (SELECT FROM t other WHERE other.id > t.id));
CREATE TABLE twin (LIKE t INCLUDING ALL);
SELECT relrowsecurity, (SELECT count(*) FROM pg_policy) FROM pg_class WHERE relname = 'twin';
-- => f|7
ALTER TABLE t ALTER spare TYPE bigint;
-- => ERROR:  0A000
ALTER TABLE staff ALTER tenant TYPE varchar;
-- => ERROR:  0A000
ALTER TABLE staff ALTER spare TYPE bigint;
ALTER TABLE staff DROP spare;
ALTER TABLE t DROP spare;
-- => ERROR:  2BP01
ALTER TABLE staff DROP tenant;
-- => ERROR:  2BP01
DROP TABLE staff;
-- => ERROR:  2BP01
DROP VIEW v;
-- => ERROR:  2BP01
DROP FUNCTION yes;
-- => ERROR:  2BP01
DROP TYPE mood;
-- => ERROR:  2BP01
ALTER TABLE t DROP spare CASCADE;
ALTER TABLE staff DROP tenant CASCADE;
SELECT array_agg(polname ORDER BY polname) FROM pg_policy;
-- => {by_function,by_itself,by_table,by_type,by_view}
DROP TABLE staff CASCADE;
DROP VIEW v CASCADE;
DROP FUNCTION yes CASCADE;
DROP TYPE mood CASCADE;
SELECT array_agg(polname ORDER BY polname) FROM pg_policy;
-- => {by_itself}
CREATE POLICY there ON t USING (EXISTS (TABLE twin));
CREATE POLICY back ON twin USING (EXISTS (TABLE t));
DROP TABLE t, twin;
SELECT count(*) FROM pg_policy;
-- => 0

-- Whoever may create schemas may install an extension.
GRANT CREATE ON SCHEMA public TO public;
SET ROLE rd_clerk;
CREATE EXTENSION pgcrypto;
-- => ERROR:  42501
RESET ROLE;
DO $$ BEGIN EXECUTE format('ALTER DATABASE %I OWNER TO rd_clerk', current_database()); END $$;
SET ROLE rd_clerk;
CREATE EXTENSION pgcrypto;
CREATE EXTENSION "uuid-ossp";
CREATE EXTENSION pg_stat_statements;
-- => ERROR:  42501
SELECT extname, extowner::regrole FROM pg_extension WHERE extname <> 'plpgsql' ORDER BY 1;
-- => pgcrypto|rd_clerk
-- => uuid-ossp|rd_clerk
SELECT length(digest('a', 'sha256')), pg_stat_force_next_flush();
-- => 32|
ALTER FUNCTION uuid_generate_v4 SECURITY DEFINER;
-- => ERROR:  42501
DROP EXTENSION pgcrypto, "uuid-ossp";
RESET ROLE;
DO $$ BEGIN EXECUTE format('ALTER DATABASE %I OWNER TO baton', current_database()); END $$;
DROP ROLE rd_clerk;
