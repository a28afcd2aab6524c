-- What a partition inherits acts once, in its parent's name.
CREATE TABLE invoice (id numeric PRIMARY KEY);
CREATE TABLE entry (month int, invoice numeric REFERENCES invoice ON DELETE CASCADE ON UPDATE CASCADE) PARTITION BY LIST (month);
CREATE TABLE entry_1 PARTITION OF entry FOR VALUES IN (1);
CREATE TABLE entry_2 PARTITION OF entry DEFAULT;
CREATE TABLE log (n serial, note text);
CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO log (note) VALUES (concat_ws(' ', TG_OP, TG_LEVEL, TG_TABLE_NAME));
    RETURN NEW;
END $$;
CREATE TRIGGER each BEFORE UPDATE OR DELETE ON entry FOR EACH ROW EXECUTE FUNCTION note();
CREATE TRIGGER whole AFTER UPDATE OR DELETE ON entry EXECUTE FUNCTION note();
INSERT INTO invoice VALUES (1.0);
-- => INSERT 0 1
INSERT INTO entry VALUES (1, 1.0), (2, 1.0);
-- => INSERT 0 2
UPDATE invoice SET id = 1.00;
-- => UPDATE 1
DELETE FROM invoice;
-- => DELETE 1
SELECT note FROM log ORDER BY n;
-- => UPDATE ROW entry_1
-- => UPDATE ROW entry_2
-- => UPDATE STATEMENT entry
-- => DELETE ROW entry_1
-- => DELETE ROW entry_2
-- => DELETE STATEMENT entry

-- A key that is older than the parent's, and is merged with it, takes the parent's default and moves rows.
CREATE TABLE branch (id int PRIMARY KEY);
INSERT INTO branch VALUES (1), (2), (5), (150);
-- => INSERT 0 4
CREATE TABLE old_book (id int, branch int DEFAULT 2 REFERENCES branch ON UPDATE CASCADE ON DELETE SET DEFAULT);
INSERT INTO old_book VALUES (1, 1), (2, 5), (3, 2);
-- => INSERT 0 3
CREATE TABLE book (id int, branch int DEFAULT 150 REFERENCES branch ON UPDATE CASCADE ON DELETE SET DEFAULT) PARTITION BY RANGE (branch);
ALTER TABLE book ATTACH PARTITION old_book FOR VALUES FROM (0) TO (100);
CREATE TABLE new_book PARTITION OF book FOR VALUES FROM (100) TO (200);
DELETE FROM branch WHERE id = 5;
-- => DELETE 1
UPDATE branch SET id = 101 WHERE id = 1;
-- => UPDATE 1
SELECT * FROM book ORDER BY id;
-- => 1|101
-- => 2|150
-- => 3|2
-- Once detached, it acts alone.
ALTER TABLE book DETACH PARTITION old_book;
UPDATE branch SET id = 3 WHERE id = 2;
-- => UPDATE 1
SELECT * FROM old_book;
-- => 3|3

-- A disabled key is disabled for later partitions too.
ALTER TABLE branch DISABLE TRIGGER ALL;
CREATE TABLE next_book PARTITION OF book FOR VALUES FROM (0) TO (100);
INSERT INTO book VALUES (4, 3);
-- => INSERT 0 1
UPDATE branch SET id = id + 1 WHERE id IN (3, 101);
-- => UPDATE 2
SELECT * FROM book ORDER BY id;
-- => 1|101
-- => 2|150
-- => 4|3

-- SET CONSTRAINTS reaches each copy, whatever its name and its schema.
CREATE SCHEMA attic;
CREATE TABLE account (id int PRIMARY KEY);
CREATE TABLE ledger (month int, account int CONSTRAINT owner REFERENCES account DEFERRABLE) PARTITION BY LIST (month);
CREATE TABLE attic.january PARTITION OF ledger FOR VALUES IN (1);
CREATE TABLE february (month int, account int REFERENCES account DEFERRABLE);
ALTER TABLE ledger ATTACH PARTITION february FOR VALUES IN (2);
BEGIN;
SET CONSTRAINTS owner DEFERRED;
INSERT INTO ledger VALUES (1, 1), (2, 2);
-- => INSERT 0 2
INSERT INTO account VALUES (1), (2);
-- => INSERT 0 2
COMMIT;
BEGIN;
SET CONSTRAINTS ALL DEFERRED;
INSERT INTO ledger VALUES (2, 3);
-- => INSERT 0 1
SET CONSTRAINTS owner IMMEDIATE;
-- => ERROR:  23503
ROLLBACK;

-- A trigger may be dropped while checks wait.
CREATE TRIGGER each BEFORE INSERT ON ledger FOR EACH ROW EXECUTE FUNCTION note();
BEGIN;
SET CONSTRAINTS ALL DEFERRED;
INSERT INTO ledger VALUES (2, 3);
-- => INSERT 0 1
DROP TRIGGER each ON ledger;
COMMIT;
-- => ERROR:  23503
DROP SCHEMA attic CASCADE;

-- A serial column takes its sequence along, though the partitions draw from it.
CREATE TABLE receipt (month int, number bigserial) PARTITION BY LIST (month);
CREATE TABLE receipt_1 PARTITION OF receipt FOR VALUES IN (1);
INSERT INTO receipt VALUES (1);
-- => INSERT 0 1
ALTER TABLE receipt DROP COLUMN number;
SELECT *, to_regclass('receipt_number_seq') FROM receipt;
-- => 1|NULL

-- A partition's row converts to its parent's type, and not the other way.
CREATE FUNCTION shown(receipt) RETURNS text LANGUAGE sql AS 'SELECT pg_typeof($1) || $1::text';
CREATE FUNCTION require_shown() RETURNS trigger LANGUAGE plpgsql AS $$
DECLARE
    copy receipt := NEW;
BEGIN
    INSERT INTO log (note) VALUES (shown(NEW) || shown(copy));
    RETURN NEW;
END $$;
CREATE TRIGGER shown BEFORE INSERT ON receipt FOR EACH ROW EXECUTE FUNCTION require_shown();
INSERT INTO receipt VALUES (1);
-- => INSERT 0 1
SELECT note FROM log ORDER BY n DESC LIMIT 1;
-- => receipt(1)receipt(1)
SELECT it::receipt, shown(it), shown(NULL::receipt_1) FROM receipt_1 it;
-- => (1)|receipt(1)|NULL
-- => (1)|receipt(1)|NULL
SELECT it::receipt_1 FROM receipt it;
-- => ERROR:  42846
CREATE FUNCTION shown(receipt_1) RETURNS text LANGUAGE sql AS 'SELECT 1::text';
SELECT shown(it) FROM receipt_1 it LIMIT 1;
-- => 1
ALTER TABLE receipt DETACH PARTITION receipt_1;
SELECT it::receipt FROM receipt_1 it;
-- => ERROR:  42846
