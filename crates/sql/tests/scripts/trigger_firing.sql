-- When triggers fire, in which order, and what they may change.
CREATE TABLE log (n serial PRIMARY KEY, note text);
CREATE FUNCTION notes() RETURNS SETOF text LANGUAGE sql AS $$ WITH gone AS (DELETE FROM log RETURNING *) SELECT note FROM gone ORDER BY n $$;
CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
  INSERT INTO log (note) VALUES (concat_ws(' ', TG_NAME, TG_TABLE_NAME, TG_OP, OLD, NEW)); RETURN coalesce(NEW, OLD); END $$;
-- It runs its argument, in which $1 is the row's id.
CREATE FUNCTION run() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
  EXECUTE TG_ARGV[0] USING coalesce(NEW.id, OLD.id); RETURN coalesce(NEW, OLD); END $$;
CREATE FUNCTION double() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.v := NEW.v * 2; RETURN NEW; END $$;
CREATE FUNCTION skip() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RETURN NULL; END $$;
CREATE TABLE t (id int PRIMARY KEY, gone int, v int NOT NULL CHECK (v < 100), g int GENERATED ALWAYS AS (v + 1) STORED);
ALTER TABLE t DROP gone;
CREATE TRIGGER after_all AFTER INSERT OR UPDATE OR DELETE OR TRUNCATE ON t EXECUTE FUNCTION note();
CREATE TRIGGER after_row AFTER INSERT OR UPDATE OR DELETE ON t FOR EACH ROW EXECUTE FUNCTION note();
CREATE TRIGGER before_all BEFORE INSERT OR UPDATE OR DELETE OR TRUNCATE ON t EXECUTE FUNCTION note();
CREATE TRIGGER before_row BEFORE INSERT OR UPDATE OR DELETE ON t FOR EACH ROW EXECUTE FUNCTION note();
CREATE TRIGGER a_double BEFORE INSERT OR UPDATE OF v ON t FOR EACH ROW EXECUTE FUNCTION double();
CREATE TRIGGER a_skip BEFORE INSERT OR UPDATE ON t FOR EACH ROW WHEN (NEW.v = 14) EXECUTE FUNCTION skip();
INSERT INTO t VALUES (1, 1), (7, 7), (2, 2) RETURNING *;
-- => 1|2|3
-- => 2|4|5
-- => INSERT 0 2
SELECT notes();
-- => before_all t INSERT
-- => before_row t INSERT (1,2,)
-- => before_row t INSERT (2,4,)
-- => after_row t INSERT (1,2,3)
-- => after_row t INSERT (2,4,5)
-- => after_all t INSERT
INSERT INTO t VALUES (3, 50);
-- => ERROR:  23514
UPDATE t SET v = v + 1 WHERE id = 1 RETURNING *;
-- => 1|6|7
-- => UPDATE 1
UPDATE t SET id = 3 WHERE id = 2;
-- => UPDATE 1
UPDATE t SET v = 7;
-- => UPDATE 0
DELETE FROM t WHERE false;
-- => DELETE 0
SELECT notes();
-- => before_all t UPDATE
-- => before_row t UPDATE (1,2,3) (1,6,)
-- => after_row t UPDATE (1,2,3) (1,6,7)
-- => after_all t UPDATE
-- => before_all t UPDATE
-- => before_row t UPDATE (2,4,5) (3,4,)
-- => after_row t UPDATE (2,4,5) (3,4,5)
-- => after_all t UPDATE
-- => before_all t UPDATE
-- => after_all t UPDATE
-- => before_all t DELETE
-- => after_all t DELETE
INSERT INTO t VALUES (1, 4), (5, 5) ON CONFLICT (id) DO UPDATE SET v = excluded.v RETURNING *;
-- => 1|16|17
-- => 5|10|11
-- => INSERT 0 2
INSERT INTO t VALUES (1, 4) ON CONFLICT DO NOTHING;
-- => INSERT 0 0
SELECT notes();
-- => before_all t INSERT
-- => before_all t UPDATE
-- => before_row t INSERT (1,8,)
-- => before_row t UPDATE (1,6,7) (1,16,)
-- => before_row t INSERT (5,10,)
-- => after_row t UPDATE (1,6,7) (1,16,17)
-- => after_row t INSERT (5,10,11)
-- => after_all t UPDATE
-- => after_all t INSERT
-- => before_all t INSERT
-- => before_row t INSERT (1,8,)
-- => after_all t INSERT
WITH gone AS (DELETE FROM t WHERE id = 5 RETURNING id), more AS (INSERT INTO t VALUES (8, 8)) INSERT INTO t SELECT id + 1, 3 FROM gone;
-- => INSERT 0 1
SELECT notes();
-- => before_all t INSERT
-- => before_all t DELETE
-- => before_row t DELETE (5,10,11)
-- => before_row t INSERT (6,6,)
-- => before_row t INSERT (8,16,)
-- => after_row t DELETE (5,10,11)
-- => after_row t INSERT (6,6,7)
-- => after_all t DELETE
-- => after_row t INSERT (8,16,17)
-- => after_all t INSERT
COPY t FROM STDIN;
10	1
11	7
\.
-- => COPY 1
TRUNCATE t;
SELECT notes();
-- => before_all t INSERT
-- => before_row t INSERT (10,2,)
-- => after_row t INSERT (10,2,3)
-- => after_all t INSERT
-- => before_all t TRUNCATE
-- => after_all t TRUNCATE
DROP TABLE t;
-- WHEN and UPDATE OF follow their columns through renames. A write by key fires a trigger once.
CREATE TABLE t (id int PRIMARY KEY, v int, w int, g int GENERATED ALWAYS AS (w + 1) STORED);
INSERT INTO t VALUES (1, 1, 1), (2, 2, 2), (3, 3, 3);
-- => INSERT 0 3
CREATE TRIGGER changed AFTER UPDATE ON t FOR EACH ROW WHEN (OLD.* IS DISTINCT FROM NEW.*) EXECUTE FUNCTION note();
CREATE TRIGGER of_g AFTER UPDATE OF g ON t EXECUTE FUNCTION note();
CREATE TRIGGER rose AFTER UPDATE OF v ON t FOR EACH ROW WHEN (NEW.v > OLD.v) EXECUTE FUNCTION note();
CREATE TRIGGER bad AFTER INSERT ON t FOR EACH ROW WHEN (OLD.v > 0) EXECUTE FUNCTION note();
-- => ERROR:  42P17
CREATE TRIGGER bad AFTER DELETE ON t FOR EACH ROW WHEN (NEW.v > 0) EXECUTE FUNCTION note();
-- => ERROR:  42P17
CREATE TRIGGER bad AFTER UPDATE ON t WHEN (NEW.v > 0) EXECUTE FUNCTION note();
-- => ERROR:  42P17
CREATE TRIGGER bad BEFORE UPDATE ON t FOR EACH ROW WHEN (NEW.g > 0) EXECUTE FUNCTION note();
-- => ERROR:  42P17
CREATE TRIGGER bad AFTER UPDATE ON t FOR EACH ROW WHEN (v > 0) EXECUTE FUNCTION note();
-- => ERROR:  42702
ALTER TABLE t RENAME v TO renamed;
UPDATE t SET renamed = 2;
-- => UPDATE 3
UPDATE t SET renamed = renamed WHERE id = 1;
-- => UPDATE 1
UPDATE t SET w = w WHERE id = 1;
-- => UPDATE 1
WITH last AS (UPDATE t SET renamed = 2 WHERE id = 2) UPDATE t SET w = w WHERE id = 1;
-- => UPDATE 1
SELECT notes();
-- => changed t UPDATE (1,1,1,2) (1,2,1,2)
-- => rose t UPDATE (1,1,1,2) (1,2,1,2)
-- => changed t UPDATE (3,3,3,4) (3,2,3,4)
-- => of_g t UPDATE
DROP TABLE t;
-- A BEFORE trigger may not change a row that its statement is yet to change. An AFTER trigger may.
CREATE TABLE t (id int PRIMARY KEY, v int);
INSERT INTO t VALUES (1, 1), (2, 2), (3, 3);
-- => INSERT 0 3
CREATE TRIGGER meddle BEFORE DELETE ON t FOR EACH ROW EXECUTE FUNCTION run('UPDATE t SET v = 0 WHERE id = $1 + 1');
DELETE FROM t;
-- => ERROR:  27000
CREATE OR REPLACE TRIGGER meddle BEFORE UPDATE ON t FOR EACH ROW EXECUTE FUNCTION run('DELETE FROM t WHERE id = $1');
UPDATE t SET v = 9 WHERE id = 1;
-- => ERROR:  27000
CREATE OR REPLACE TRIGGER meddle BEFORE UPDATE ON t EXECUTE FUNCTION run('INSERT INTO t VALUES (4, 4)');
UPDATE t SET v = 9 WHERE id = 4;
-- => UPDATE 0
CREATE OR REPLACE TRIGGER meddle AFTER UPDATE ON t FOR EACH ROW EXECUTE FUNCTION run('DELETE FROM t WHERE id = $1 + 1');
UPDATE t SET v = 9 RETURNING *;
-- => 1|9
-- => 2|9
-- => 3|9
-- => 4|9
-- => UPDATE 4
TABLE t;
-- => 1|9
-- One function sees the rows before a TRUNCATE, and none after it.
CREATE FUNCTION count_rows() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
  INSERT INTO log (note) SELECT count(*) FROM t; RETURN NULL; END $$;
CREATE TRIGGER before_truncate BEFORE TRUNCATE ON t EXECUTE FUNCTION count_rows();
CREATE TRIGGER after_truncate AFTER TRUNCATE ON t EXECUTE FUNCTION count_rows();
TRUNCATE t;
SELECT notes();
-- => 1
-- => 0
-- A trigger may not redefine a table that is being written, or recurse without end.
CREATE OR REPLACE TRIGGER meddle BEFORE INSERT ON t FOR EACH ROW EXECUTE FUNCTION run('CREATE INDEX ON t (v)');
INSERT INTO t VALUES (5, 5);
-- => ERROR:  55006
COPY t FROM STDIN;
5	5
\.
-- => ERROR:  55006
CREATE OR REPLACE TRIGGER meddle AFTER INSERT ON t FOR EACH ROW EXECUTE FUNCTION run('INSERT INTO t VALUES ($1 + 1)');
INSERT INTO t VALUES (5, 5);
-- => ERROR:  54001
DROP TABLE t;
-- A cascade's triggers join the end of its statement's queue.
CREATE TABLE parent (id int PRIMARY KEY);
CREATE TABLE child (id int PRIMARY KEY, parent int CONSTRAINT link REFERENCES parent ON DELETE CASCADE DEFERRABLE);
INSERT INTO parent VALUES (1), (2), (3);
-- => INSERT 0 3
INSERT INTO child VALUES (1, 1), (2, 2), (3, 3);
-- => INSERT 0 3
CREATE TRIGGER "Early" AFTER DELETE ON parent FOR EACH ROW EXECUTE FUNCTION note();
CREATE TRIGGER late AFTER DELETE ON parent FOR EACH ROW EXECUTE FUNCTION note();
CREATE TRIGGER after_all AFTER DELETE ON parent EXECUTE FUNCTION note();
CREATE TRIGGER after_all AFTER DELETE ON child EXECUTE FUNCTION note();
CREATE TRIGGER after_row AFTER DELETE ON child FOR EACH ROW EXECUTE FUNCTION note();
CREATE TRIGGER before_all BEFORE DELETE ON child EXECUTE FUNCTION note();
CREATE TRIGGER before_row BEFORE DELETE ON child FOR EACH ROW EXECUTE FUNCTION note();
DELETE FROM parent WHERE id < 3;
-- => DELETE 2
SELECT notes();
-- => Early parent DELETE (1)
-- => before_all child DELETE
-- => before_row child DELETE (1,1)
-- => late parent DELETE (1)
-- => Early parent DELETE (2)
-- => before_row child DELETE (2,2)
-- => late parent DELETE (2)
-- => after_all parent DELETE
-- => after_row child DELETE (1,1)
-- => after_row child DELETE (2,2)
-- => after_all child DELETE
CREATE TRIGGER meddle BEFORE DELETE ON child FOR EACH ROW EXECUTE FUNCTION run('CREATE INDEX ON child (parent)');
DELETE FROM parent;
-- => ERROR:  55006
DROP TRIGGER meddle ON child;
-- So a trigger can supply a missing parent only if its name comes before the key's.
CREATE TRIGGER supply AFTER INSERT ON child FOR EACH ROW EXECUTE FUNCTION run('INSERT INTO parent VALUES ($1)');
INSERT INTO child VALUES (4, 4);
-- => ERROR:  23503
ALTER TRIGGER supply ON child RENAME TO "Ahead";
INSERT INTO child VALUES (4, 4);
-- => INSERT 0 1
-- A check follows its row when a trigger moves that.
CREATE OR REPLACE TRIGGER "Ahead" AFTER INSERT ON child FOR EACH ROW EXECUTE FUNCTION run('UPDATE child SET id = id + 100 WHERE id = $1');
INSERT INTO child VALUES (5, 5);
-- => ERROR:  23503
DROP TRIGGER "Ahead" ON child;
-- Deferred triggers.
CREATE TABLE entry (id int PRIMARY KEY, v int);
CREATE CONSTRAINT TRIGGER later AFTER INSERT OR UPDATE ON entry INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION note();
BEGIN;
INSERT INTO entry VALUES (1, 1);
-- => INSERT 0 1
UPDATE entry SET v = 2;
-- => UPDATE 1
SAVEPOINT s;
INSERT INTO entry VALUES (2, 2);
-- => INSERT 0 1
SELECT notes();
SET CONSTRAINTS later IMMEDIATE;
INSERT INTO entry VALUES (3, 3);
-- => INSERT 0 1
SELECT notes();
-- => later entry INSERT (1,1)
-- => later entry UPDATE (1,1) (1,2)
-- => later entry INSERT (2,2)
-- => later entry INSERT (3,3)
ROLLBACK TO s;
TRUNCATE entry;
-- => ERROR:  55006
ROLLBACK TO s;
INSERT INTO entry VALUES (4, 4);
-- => INSERT 0 1
SELECT notes();
COMMIT;
SELECT notes();
-- => later entry INSERT (1,1)
-- => later entry UPDATE (1,1) (1,2)
-- => later entry INSERT (4,4)
-- What a deferred trigger leaves to be checked is checked too.
CREATE CONSTRAINT TRIGGER orphan AFTER DELETE ON entry INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION run('INSERT INTO child VALUES (9, 9)');
BEGIN;
SET CONSTRAINTS link DEFERRED;
DELETE FROM entry WHERE id = 1;
-- => DELETE 1
COMMIT;
-- => ERROR:  23503
DROP TRIGGER orphan ON entry;
CREATE CONSTRAINT TRIGGER more AFTER INSERT ON entry INITIALLY DEFERRED FOR EACH ROW WHEN (NEW.id < 12) EXECUTE FUNCTION run('INSERT INTO entry VALUES ($1 + 1)');
INSERT INTO entry VALUES (10);
-- => INSERT 0 1
SELECT notes();
-- => later entry INSERT (10,)
-- => later entry INSERT (11,)
-- => later entry INSERT (12,)
-- INSTEAD OF.
CREATE VIEW shown AS SELECT id, v * 10 AS v FROM entry WHERE v IS NOT NULL;
CREATE TRIGGER a_double INSTEAD OF INSERT OR UPDATE ON shown FOR EACH ROW EXECUTE FUNCTION double();
CREATE TRIGGER noted INSTEAD OF INSERT OR UPDATE OR DELETE ON shown FOR EACH ROW EXECUTE FUNCTION note();
CREATE TRIGGER after_all AFTER UPDATE ON shown EXECUTE FUNCTION note();
INSERT INTO shown VALUES (20, 1) RETURNING *;
-- => 20|2
-- => INSERT 0 1
COPY shown FROM STDIN;
21	1
\.
-- => COPY 1
UPDATE shown s SET v = s.v + p.id FROM parent p WHERE p.id = s.id RETURNING s.*, p.id;
-- => 4|88|4
-- => UPDATE 1
DELETE FROM shown WHERE id = 1 RETURNING *;
-- => 1|20
-- => DELETE 1
SELECT notes();
-- => noted shown INSERT (20,2)
-- => noted shown INSERT (21,2)
-- => noted shown UPDATE (4,40) (4,88)
-- => after_all shown UPDATE
-- => noted shown DELETE (1,20)
CREATE TRIGGER a_skip INSTEAD OF DELETE ON shown FOR EACH ROW EXECUTE FUNCTION skip();
DELETE FROM shown;
-- => DELETE 0
-- A table without a primary key, whose rows hold rows.
CREATE TYPE money_in AS (amount numeric, currency text);
CREATE TABLE bag (v int, m money_in);
CREATE TRIGGER a_double BEFORE INSERT OR UPDATE ON bag FOR EACH ROW EXECUTE FUNCTION double();
CREATE TRIGGER noted AFTER UPDATE ON bag FOR EACH ROW WHEN (NEW.v < 9) EXECUTE FUNCTION note();
INSERT INTO bag SELECT n, (n, 'EUR')::money_in FROM generate_series(1, 50) n;
-- => INSERT 0 50
UPDATE bag SET v = v;
-- => UPDATE 50
ALTER TABLE bag DISABLE TRIGGER a_double;
UPDATE bag SET v = v WHERE v = 4;
-- => UPDATE 1
SELECT sum(v) FROM bag;
-- => 5100
SELECT notes();
-- => noted bag UPDATE (2,"(1,EUR)") (4,"(1,EUR)")
-- => noted bag UPDATE (4,"(2,EUR)") (8,"(2,EUR)")
-- => noted bag UPDATE (4,"(1,EUR)") (4,"(1,EUR)")
