-- Under session_replication_role = replica, ordinary triggers and foreign keys do nothing.
CREATE TABLE log (n serial PRIMARY KEY, note text);
CREATE FUNCTION notes() RETURNS SETOF text LANGUAGE sql AS $$ WITH gone AS (DELETE FROM log RETURNING *) SELECT note FROM gone ORDER BY n $$;
CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
  INSERT INTO log (note) VALUES (concat_ws(' ', TG_NAME, TG_OP)); RETURN coalesce(NEW, OLD); END $$;
CREATE TABLE parent (id int PRIMARY KEY);
CREATE TABLE child (id int PRIMARY KEY, parent int REFERENCES parent ON DELETE CASCADE ON UPDATE SET NULL, v int CHECK (v > 0) UNIQUE);
CREATE TRIGGER always AFTER INSERT OR TRUNCATE ON child EXECUTE FUNCTION note();
CREATE TRIGGER never BEFORE INSERT ON child FOR EACH ROW EXECUTE FUNCTION note();
CREATE TRIGGER origin BEFORE INSERT OR UPDATE OR DELETE ON child FOR EACH ROW EXECUTE FUNCTION note();
CREATE TRIGGER origin_all AFTER INSERT OR TRUNCATE ON child EXECUTE FUNCTION note();
CREATE TRIGGER replica AFTER INSERT ON child FOR EACH ROW EXECUTE FUNCTION note();
ALTER TABLE child ENABLE ALWAYS TRIGGER always, DISABLE TRIGGER never, ENABLE REPLICA TRIGGER replica;
INSERT INTO parent VALUES (1), (2), (3);
-- => INSERT 0 3
PREPARE add AS INSERT INTO child VALUES ($1, $2, $1);
CREATE FUNCTION add(int, int) RETURNS void LANGUAGE plpgsql AS $$ BEGIN INSERT INTO child VALUES ($1, $2, $1); END $$;
EXECUTE add(1, 1);
-- => INSERT 0 1
SELECT add(2, 2);
-- =>
SELECT notes();
-- => origin INSERT
-- => always INSERT
-- => origin_all INSERT
-- => origin INSERT
-- => always INSERT
-- => origin_all INSERT

-- Plans that were made before obey it, and then cease to.
SET session_replication_role = replica;
SHOW session_replication_role;
-- => replica
EXECUTE add(3, 99);
-- => INSERT 0 1
SELECT add(4, 99);
-- =>
COPY child FROM STDIN;
5	99	5
\.
-- => COPY 1
SELECT notes();
-- => replica INSERT
-- => always INSERT
-- => replica INSERT
-- => always INSERT
-- => replica INSERT
-- => always INSERT
DELETE FROM parent WHERE id = 1;
-- => DELETE 1
UPDATE parent SET id = 20 WHERE id = 2;
-- => UPDATE 1
UPDATE child SET parent = 98 WHERE id = 3;
-- => UPDATE 1
INSERT INTO child VALUES (4, 1, 1) ON CONFLICT (id) DO UPDATE SET parent = 97;
-- => INSERT 0 1
SELECT * FROM child ORDER BY id;
-- => 1|1|1
-- => 2|2|2
-- => 3|98|3
-- => 4|97|4
-- => 5|99|5
SELECT notes();
-- => always INSERT
-- Other constraints hold.
INSERT INTO child VALUES (6, 3, 0);
-- => ERROR:  23514
INSERT INTO child VALUES (6, 3, 1);
-- => ERROR:  23505
TRUNCATE parent;
-- => ERROR:  0A000
ALTER TABLE child ADD FOREIGN KEY (v) REFERENCES parent;
-- => ERROR:  23503
TRUNCATE child;
SELECT notes();
-- => always TRUNCATE
SET session_replication_role = local;
EXECUTE add(7, 99);
-- => ERROR:  23503
SELECT add(7, 99);
-- => ERROR:  23503
EXECUTE add(7, 3);
-- => INSERT 0 1
SELECT notes();
-- => origin INSERT
-- => always INSERT
-- => origin_all INSERT
RESET session_replication_role;
SET session_replication_role = standby;
-- => ERROR:  22023

-- It ends with its transaction or its routine, and a check that was deferred before it still runs.
CREATE TABLE late (parent int REFERENCES parent DEFERRABLE INITIALLY DEFERRED);
BEGIN;
SET LOCAL session_replication_role = replica;
INSERT INTO late VALUES (98);
-- => INSERT 0 1
SET LOCAL session_replication_role = origin;
COMMIT;
BEGIN;
INSERT INTO late VALUES (99);
-- => INSERT 0 1
SET LOCAL session_replication_role = replica;
COMMIT;
-- => ERROR:  23503
CREATE FUNCTION quietly() RETURNS void LANGUAGE sql SET session_replication_role = replica AS $$ SELECT add(8, 99) $$;
SELECT quietly();
-- => NULL
SELECT add(9, 99);
-- => ERROR:  23503
DO $$ BEGIN
  PERFORM add(10, 3); PERFORM set_config('session_replication_role', 'replica', true); PERFORM add(11, 99);
END $$;
SELECT notes();
-- => replica INSERT
-- => always INSERT
-- => origin INSERT
-- => always INSERT
-- => origin_all INSERT
-- => replica INSERT
-- => always INSERT

-- A view's trigger still takes the place of the write. Partitions and event triggers obey it too.
CREATE VIEW shown AS SELECT id FROM parent;
CREATE TRIGGER instead INSTEAD OF INSERT OR UPDATE OR DELETE ON shown FOR EACH ROW EXECUTE FUNCTION note();
CREATE TABLE parts (id int, parent int REFERENCES parent) PARTITION BY LIST (id);
CREATE TABLE one PARTITION OF parts FOR VALUES IN (1);
CREATE TABLE two PARTITION OF parts FOR VALUES IN (2);
CREATE TRIGGER origin AFTER INSERT OR UPDATE OR DELETE ON parts FOR EACH ROW EXECUTE FUNCTION note();
CREATE FUNCTION note_ddl() RETURNS event_trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO log (note) VALUES (TG_EVENT); END $$;
CREATE EVENT TRIGGER on_origin ON ddl_command_start EXECUTE FUNCTION note_ddl();
CREATE EVENT TRIGGER on_replica ON ddl_command_end EXECUTE FUNCTION note_ddl();
ALTER EVENT TRIGGER on_replica ENABLE REPLICA;
SET session_replication_role = replica;
INSERT INTO shown VALUES (50) RETURNING *;
-- => 50
-- => INSERT 0 1
UPDATE shown SET id = 51 WHERE id = 3;
-- => UPDATE 1
DELETE FROM shown;
-- => DELETE 2
SELECT * FROM parent ORDER BY id;
-- => 3
-- => 20
INSERT INTO parts VALUES (1, 99);
-- => INSERT 0 1
UPDATE parts SET id = 2;
-- => UPDATE 1
DROP TABLE late;
SELECT notes();
-- => ddl_command_end
DROP EVENT TRIGGER on_origin, on_replica;
RESET session_replication_role;

-- It takes a superuser.
CREATE ROLE replica_clerk;
SET ROLE replica_clerk;
SET session_replication_role = replica;
-- => ERROR:  42501
SELECT set_config('session_replication_role', 'replica', true);
-- => ERROR:  42501
ALTER ROLE replica_clerk SET session_replication_role = replica;
-- => ERROR:  42501
RESET ROLE;

-- So does a routine's clause, for whoever it runs as.
CREATE FUNCTION as_caller() RETURNS text SET session_replication_role = replica
    RETURN current_setting('session_replication_role');
CREATE FUNCTION as_owner() RETURNS text SECURITY DEFINER SET session_replication_role = replica
    RETURN current_setting('session_replication_role');
SET ROLE replica_clerk;
SELECT as_caller();
-- => ERROR:  42501
SELECT as_owner();
-- => replica
RESET ROLE;
SELECT as_caller();
-- => replica
ALTER FUNCTION as_owner OWNER TO replica_clerk;
SELECT as_owner();
-- => ERROR:  42501
DROP FUNCTION as_caller, as_owner;
DROP ROLE replica_clerk;
