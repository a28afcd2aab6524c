CREATE TABLE t AS SELECT n AS k FROM generate_series(1, 5) n;
-- => SELECT 5
DECLARE c CURSOR FOR SELECT k FROM t;
-- => ERROR:  25P01
BEGIN;
DECLARE c NO SCROLL CURSOR FOR SELECT k FROM t ORDER BY k;
-- A cursor doesn't see later changes.
DELETE FROM t WHERE k = 2;
-- => DELETE 1
FETCH 2 FROM c;
-- => 1
-- => 2
MOVE c;
-- => MOVE 1
FETCH FORWARD ALL IN c;
-- => 4
-- => 5
FETCH c;
SAVEPOINT s;
DECLARE c CURSOR FOR SELECT 1;
-- => ERROR:  42P03
ROLLBACK TO s;
DECLARE inner_one CURSOR FOR SELECT 1;
ROLLBACK TO s;
FETCH inner_one;
-- => ERROR:  34000
ROLLBACK TO s;
FETCH PRIOR FROM c;
-- => ERROR:  55000
ROLLBACK;
BEGIN;
DECLARE s SCROLL CURSOR FOR SELECT k FROM t ORDER BY k;
FETCH LAST FROM s;
-- => 5
FETCH BACKWARD 2 FROM s;
-- => 4
-- => 3
FETCH RELATIVE 0 FROM s;
-- => 3
FETCH RELATIVE -2 FROM s;
-- => 1
FETCH PRIOR FROM s;
FETCH ABSOLUTE 4 FROM s;
-- => 4
FETCH ABSOLUTE -2 FROM s;
-- => 4
MOVE FORWARD 10 FROM s;
-- => MOVE 1
FETCH -1 FROM s;
-- => 5
MOVE BACKWARD ALL FROM s;
-- => MOVE 4
FETCH NEXT FROM s;
-- => 1
CLOSE s;
CLOSE s;
-- => ERROR:  34000
ROLLBACK;
-- One declared WITH HOLD outlasts a commit, but not the rollback of its own transaction.
BEGIN;
DECLARE held CURSOR WITH HOLD FOR SELECT k FROM t ORDER BY k;
DECLARE plain CURSOR FOR SELECT 1;
FETCH held;
-- => 1
COMMIT;
DROP TABLE t;
FETCH plain;
-- => ERROR:  34000
FETCH 2 FROM held;
-- => 2
-- => 3
BEGIN;
DECLARE lost CURSOR WITH HOLD FOR SELECT 1;
ROLLBACK;
FETCH lost;
-- => ERROR:  34000
FETCH held;
-- => 4
CLOSE ALL;
FETCH held;
-- => ERROR:  34000
-- A table can't be changed while a cursor of the same session reads it, even through a view.
CREATE TABLE busy AS SELECT generate_series(1, 3) AS k;
-- => SELECT 3
CREATE VIEW over_busy AS TABLE busy;
BEGIN;
DECLARE c CURSOR FOR SELECT k FROM over_busy;
SAVEPOINT s;
TRUNCATE busy;
-- => ERROR:  55006
ROLLBACK TO s;
ALTER TABLE busy ADD v int;
-- => ERROR:  55006
ROLLBACK TO s;
CREATE INDEX ON busy (k);
-- => ERROR:  55006
ROLLBACK TO s;
DROP TABLE busy CASCADE;
-- => ERROR:  55006
ROLLBACK TO s;
ALTER TABLE busy RENAME k TO id;
FETCH c;
-- => 1
CLOSE c;
TRUNCATE busy;
ROLLBACK;

-- A cursor shows the rows as they were at DECLARE, also once later changes have been rolled back.
CREATE TABLE item (id int PRIMARY KEY, state text);
INSERT INTO item SELECT g, 'committed' FROM generate_series(1, 4) g;
-- => INSERT 0 4
BEGIN;
UPDATE item SET state = 'mine' WHERE id = 2;
-- => UPDATE 1
DELETE FROM item WHERE id = 3;
-- => DELETE 1
INSERT INTO item VALUES (5, 'mine');
-- => INSERT 0 1
DECLARE c CURSOR FOR SELECT * FROM item ORDER BY id;
SAVEPOINT attempt;
INSERT INTO item VALUES (3, 'undone');
-- => INSERT 0 1
UPDATE item SET state = 'undone';
-- => UPDATE 5
UPDATE item SET state = 'undone again';
-- => UPDATE 5
FETCH 1 FROM c;
-- => 1|committed
ROLLBACK TO attempt;
FETCH 1 FROM c;
-- => 2|mine
UPDATE item SET state = 'undone';
-- => UPDATE 4
UPDATE item SET state = 'undone again';
-- => UPDATE 4
ROLLBACK TO attempt;
FETCH ALL FROM c;
-- => 4|committed
-- => 5|mine
COMMIT;
SELECT * FROM item ORDER BY id;
-- => 1|committed
-- => 2|mine
-- => 4|committed
-- => 5|mine
