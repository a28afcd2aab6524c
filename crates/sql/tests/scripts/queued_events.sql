-- A row trigger reads the transition table between two steps of a cascade. The statement's triggers then fire again.
CREATE TABLE customer (id int PRIMARY KEY);
CREATE TABLE account (id int PRIMARY KEY, customer int REFERENCES customer ON DELETE CASCADE);
CREATE TABLE entry (amount int, customer int REFERENCES customer ON DELETE CASCADE, account int REFERENCES account ON DELETE CASCADE);
CREATE TABLE log (n serial, note text);
CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS $$
DECLARE
    total int;
BEGIN
    IF TG_NARGS > 0 THEN total := (SELECT sum(amount) FROM gone); END IF;
    INSERT INTO log (note) VALUES (concat_ws(' ', TG_NAME, total));
    RETURN NULL;
END $$;
CREATE TRIGGER first BEFORE DELETE ON entry EXECUTE FUNCTION note();
CREATE TRIGGER plain AFTER DELETE ON entry EXECUTE FUNCTION note();
CREATE TRIGGER whole AFTER DELETE ON entry REFERENCING OLD TABLE AS gone EXECUTE FUNCTION note('sum');
INSERT INTO customer VALUES (1), (2);
-- => INSERT 0 2
INSERT INTO account VALUES (10, 1), (20, 2);
-- => INSERT 0 2
INSERT INTO entry VALUES (1, NULL, 10), (10, 1, NULL), (100, NULL, 20), (1000, 2, NULL);
-- => INSERT 0 4
BEGIN;
DELETE FROM customer;
-- => DELETE 2
SELECT string_agg(note, ', ' ORDER BY n) FROM log;
-- => first, plain, whole 1111
ROLLBACK;
CREATE TRIGGER each AFTER DELETE ON entry REFERENCING OLD TABLE AS gone FOR EACH ROW EXECUTE FUNCTION note('sum');
DELETE FROM customer;
-- => DELETE 2
SELECT string_agg(note, ', ' ORDER BY n) FROM log;
-- => first, each 1011, first, each 1011, each 1011, plain, whole 1011, each 100, plain, whole 100

-- SET CONSTRAINTS runs all that waits, though a trigger defers it again. That trigger's own writes do wait.
CREATE TABLE claim (account int REFERENCES account INITIALLY DEFERRED);
CREATE TABLE batch (id int);
CREATE FUNCTION open_batch() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    SET CONSTRAINTS ALL DEFERRED;
    INSERT INTO claim VALUES (NEW.id);
    RETURN NULL;
END $$;
CREATE CONSTRAINT TRIGGER opened AFTER INSERT ON batch INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION open_batch();
BEGIN;
INSERT INTO batch VALUES (NULL);
-- => INSERT 0 1
INSERT INTO claim VALUES (404);
-- => INSERT 0 1
SET CONSTRAINTS ALL IMMEDIATE;
-- => ERROR:  23503
ROLLBACK;
BEGIN;
INSERT INTO batch VALUES (404);
-- => INSERT 0 1
SET CONSTRAINTS ALL IMMEDIATE;
COMMIT;
-- => ERROR:  23503

-- A trigger may be dropped while events wait. Its own don't fire, and the others do.
CREATE CONSTRAINT TRIGGER dropped AFTER INSERT ON claim INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION note();
CREATE CONSTRAINT TRIGGER kept AFTER INSERT ON claim INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION note();
TRUNCATE log;
BEGIN;
INSERT INTO claim VALUES (NULL);
-- => INSERT 0 1
INSERT INTO batch VALUES (404);
-- => INSERT 0 1
DROP TRIGGER dropped ON claim;
DROP FUNCTION open_batch CASCADE;
COMMIT;
SELECT note FROM log;
-- => kept
