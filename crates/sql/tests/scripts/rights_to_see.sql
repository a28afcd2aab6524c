CREATE ROLE onlooker;
CREATE TABLE parent (id int PRIMARY KEY, CONSTRAINT positive CHECK (id > 0 AND tableoid > 0));
CREATE TABLE readable (id int PRIMARY KEY REFERENCES parent CHECK (id < 9));
CREATE TABLE emptiable (id int PRIMARY KEY REFERENCES parent CHECK (id < 9));
CREATE TABLE own (id int PRIMARY KEY REFERENCES parent CHECK (id < 9));
CREATE TABLE foreign_child (id int REFERENCES own);
ALTER TABLE own OWNER TO onlooker;
GRANT INSERT, UPDATE, DELETE ON parent TO onlooker;
GRANT SELECT ON readable TO onlooker;
GRANT DELETE, TRUNCATE ON emptiable TO onlooker;
ALTER ROLE onlooker SET deadlock_timeout = '2s';
SET deadlock_timeout = '3s';
SET ROLE onlooker;

-- tableoid is read like any column, unless it is the table's own check that reads it.
INSERT INTO parent VALUES (1) RETURNING 1;
-- => 1
-- => INSERT 0 1
INSERT INTO parent VALUES (2) RETURNING tableoid > 0;
-- => ERROR:  42501
UPDATE parent SET id = 3 RETURNING parent.tableoid > 0;
-- => ERROR:  42501
DELETE FROM parent WHERE tableoid = 0;
-- => ERROR:  42501
DELETE FROM parent USING readable WHERE readable.tableoid = 0;
-- => DELETE 0

-- Each view of information_schema has its own rule for what a role sees.
SELECT table_name FROM information_schema.tables WHERE table_schema = 'public' ORDER BY 1;
-- => emptiable
-- => own
-- => parent
-- => readable
SELECT table_name FROM information_schema.columns WHERE table_schema = 'public' ORDER BY 1;
-- => own
-- => parent
-- => readable
SELECT DISTINCT table_name FROM information_schema.table_constraints WHERE table_schema = 'public' ORDER BY 1;
-- => emptiable
-- => own
-- => parent
SELECT DISTINCT table_name FROM information_schema.key_column_usage WHERE table_schema = 'public' ORDER BY 1;
-- => own
-- => parent
-- => readable
SELECT table_name, constraint_name FROM information_schema.constraint_column_usage ORDER BY 2;
-- => own|foreign_child_id_fkey
-- => own|own_id_check
-- => own|own_pkey
SELECT constraint_name, unique_constraint_name FROM information_schema.referential_constraints ORDER BY 1;
-- => emptiable_id_fkey|parent_pkey
-- => own_id_fkey|parent_pkey
SELECT constraint_name FROM information_schema.check_constraints WHERE constraint_name !~ 'not_null$' ORDER BY 1;
-- => own_id_check

-- Only a superuser chooses how soon deadlocks are looked for.
SET deadlock_timeout = '1ms';
-- => ERROR:  42501
RESET deadlock_timeout;
-- => ERROR:  42501
SELECT set_config('Deadlock_Timeout', '1h', true);
-- => ERROR:  42501
ALTER ROLE onlooker SET deadlock_timeout = '1h';
-- => ERROR:  42501
ALTER ROLE onlooker SET lock_timeout = '1h';
ALTER ROLE onlooker RESET ALL;
SELECT setconfig FROM pg_db_role_setting;
-- => {deadlock_timeout=2s}
RESET ALL;
SHOW deadlock_timeout;
-- => 1s
RESET ROLE;
DROP TABLE parent, readable, emptiable, own, foreign_child;
DROP ROLE onlooker;
