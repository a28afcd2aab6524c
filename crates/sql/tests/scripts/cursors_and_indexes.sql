-- A running query keeps only the indexes that it uses from being dropped.
CREATE TABLE entry (id int PRIMARY KEY, amount int, card int);
INSERT INTO entry SELECT g, g, -g FROM generate_series(1, 3000) g;
-- => INSERT 0 3000
CREATE INDEX by_amount ON entry (amount);
CREATE UNIQUE INDEX by_card ON entry (card);
BEGIN;
DECLARE walk CURSOR FOR SELECT id FROM entry ORDER BY id;
FETCH walk;
-- => 1
DECLARE unread CURSOR FOR SELECT id FROM entry ORDER BY card;
DECLARE locking CURSOR FOR SELECT id FROM entry WHERE card = -7 FOR UPDATE;
DROP INDEX by_amount;
UPDATE entry SET amount = 0 WHERE id = 2;
-- => UPDATE 1
FETCH ABSOLUTE 2999 walk;
-- => 2999
FETCH unread;
-- => 3000
FETCH locking;
-- => 7
DROP INDEX by_card;
-- => ERROR:  55006
ROLLBACK;
-- It keeps them from before its first row until it is closed, also for a subquery.
BEGIN;
DECLARE c CURSOR FOR SELECT (SELECT id FROM entry WHERE amount = 5);
SAVEPOINT s;
DROP INDEX by_amount;
-- => ERROR:  55006
ROLLBACK TO s;
FETCH ALL c;
-- => 5
DROP INDEX by_amount;
-- => ERROR:  55006
ROLLBACK TO s;
CLOSE c;
DROP INDEX by_amount;
ROLLBACK;
-- The plan that counts is the one for its parameters' values.
CREATE FUNCTION drop_in_loop(wanted int, name text) RETURNS int LANGUAGE plpgsql AS $$
DECLARE found_id int;
BEGIN
    FOR found_id IN SELECT id FROM entry WHERE wanted IS NULL OR amount = wanted LOOP
        EXECUTE 'DROP INDEX IF EXISTS ' || name;
        EXIT WHEN found_id = 9;
    END LOOP;
    RETURN found_id;
END $$;
SELECT drop_in_loop(5, 'by_amount');
-- => ERROR:  55006
BEGIN;
SELECT drop_in_loop(5, 'by_card');
-- => 5
SELECT drop_in_loop(NULL, 'by_amount');
-- => 9
ROLLBACK;
-- A statement that writes uses them all.
CREATE FUNCTION dropping() RETURNS int LANGUAGE plpgsql AS $$ BEGIN DROP INDEX by_amount; RETURN 0; END $$;
INSERT INTO entry VALUES (0, 0, 0) RETURNING dropping();
-- => ERROR:  55006
UPDATE entry SET amount = 0 WHERE id = 1 RETURNING dropping();
-- => ERROR:  55006
ALTER TABLE entry ALTER card SET DEFAULT dropping();
COPY entry (id, amount) FROM STDIN;
0	0
\.
-- => ERROR:  55006
BEGIN;
SELECT dropping() FROM entry WHERE card = -1;
-- => 0
ROLLBACK;
-- The same holds for partitions, whichever table the cursor names.
CREATE TABLE whole (day int, amount int, card int) PARTITION BY LIST (day);
CREATE TABLE part PARTITION OF whole FOR VALUES IN (1);
INSERT INTO whole SELECT 1, g, g FROM generate_series(1, 3000) g;
-- => INSERT 0 3000
CREATE INDEX own ON part (day);
CREATE INDEX whole_amount ON whole (amount);
CREATE INDEX whole_card ON whole (card);
BEGIN;
DECLARE c CURSOR FOR SELECT amount FROM whole WHERE card = 4;
DROP INDEX whole_amount, own;
FETCH c;
-- => 4
DROP INDEX whole_card;
-- => ERROR:  55006
ROLLBACK;
BEGIN;
DECLARE c CURSOR FOR SELECT amount FROM part WHERE card = 4;
DROP INDEX whole_amount;
FETCH c;
-- => 4
DROP INDEX whole_card;
-- => ERROR:  55006
ROLLBACK;
