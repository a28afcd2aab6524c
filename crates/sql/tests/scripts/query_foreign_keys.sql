CREATE TABLE p (id int PRIMARY KEY, code text UNIQUE);
CREATE TABLE plain (p bigint REFERENCES p, code varchar(5) REFERENCES p (code) ON UPDATE CASCADE ON DELETE SET NULL);
CREATE TABLE owned (id int PRIMARY KEY, p int REFERENCES p ON DELETE CASCADE ON UPDATE SET NULL);
CREATE TABLE leaf (owned int DEFAULT 0 REFERENCES owned ON DELETE SET DEFAULT);
INSERT INTO p VALUES (1, 'a'), (2, 'b'), (3, 'c'), (4, 'd');
-- => INSERT 0 4
INSERT INTO plain VALUES (1, 'b'), (NULL, NULL);
-- => INSERT 0 2
INSERT INTO plain VALUES (9, NULL);
-- => ERROR:  23503
INSERT INTO plain VALUES (5000000000, NULL);
-- => ERROR:  23503
UPDATE plain SET code = 'z';
-- => ERROR:  23503
DELETE FROM p WHERE id = 1;
-- => ERROR:  23503
UPDATE p SET id = 10 WHERE id = 1;
-- => ERROR:  23503
UPDATE p SET id = id, code = upper(code);
-- => UPDATE 4
SELECT * FROM plain ORDER BY p;
-- => 1|B
-- => NULL|NULL
DELETE FROM p WHERE id = 2;
-- => DELETE 1
SELECT * FROM plain ORDER BY p;
-- => 1|NULL
-- => NULL|NULL
-- Actions cause further actions.
INSERT INTO owned VALUES (1, 3), (2, 4);
-- => INSERT 0 2
INSERT INTO leaf VALUES (1);
-- => INSERT 0 1
DELETE FROM p WHERE id = 3;
-- => ERROR:  23503
INSERT INTO owned VALUES (0, NULL);
-- => INSERT 0 1
DELETE FROM p WHERE id = 3;
-- => DELETE 1
UPDATE p SET id = 40 WHERE id = 4;
-- => UPDATE 1
SELECT *, (TABLE leaf) FROM owned ORDER BY id;
-- => 0|NULL|0
-- => 2|NULL|0
DELETE FROM owned WHERE id = 0;
-- => ERROR:  23503
-- Checks wait for the end of the statement.
CREATE TABLE tree (id int PRIMARY KEY, up int REFERENCES tree ON DELETE CASCADE);
INSERT INTO tree SELECT n, nullif(n + 1, 2001) FROM generate_series(1, 2000) n;
-- => INSERT 0 2000
DELETE FROM tree WHERE id = 1999;
-- => DELETE 1
SELECT * FROM tree;
-- => 2000|NULL
WITH parent AS (INSERT INTO p VALUES (5)) INSERT INTO plain VALUES (5);
-- => INSERT 0 1
WITH children AS (DELETE FROM plain WHERE p = 5) DELETE FROM p WHERE id = 5;
-- => DELETE 1
-- NO ACTION lets another row take over the key, and RESTRICT doesn't.
CREATE TABLE q (id int PRIMARY KEY);
CREATE TABLE lenient (q int REFERENCES q);
CREATE TABLE strict (q int REFERENCES q ON UPDATE RESTRICT);
INSERT INTO q VALUES (1), (2);
-- => INSERT 0 2
INSERT INTO lenient VALUES (1);
-- => INSERT 0 1
UPDATE q SET id = id - 1;
-- => UPDATE 2
INSERT INTO strict VALUES (0);
-- => INSERT 0 1
UPDATE q SET id = id - 1;
-- => ERROR:  23503
-- Several columns.
CREATE TABLE pair (a int, b text, UNIQUE (b, a));
CREATE TABLE whole (a int, b text, FOREIGN KEY (a, b) REFERENCES pair (a, b) MATCH FULL ON UPDATE CASCADE);
INSERT INTO pair VALUES (1, 'x');
-- => INSERT 0 1
INSERT INTO whole VALUES (1, 'x'), (NULL, NULL);
-- => INSERT 0 2
INSERT INTO whole VALUES (1, NULL);
-- => ERROR:  23503
UPDATE pair SET a = 2, b = 'y';
-- => UPDATE 1
SELECT * FROM whole ORDER BY a;
-- => 2|y
-- => NULL|NULL
-- Deferred checks.
CREATE TABLE late (q int REFERENCES q DEFERRABLE INITIALLY DEFERRED);
BEGIN;
INSERT INTO late VALUES (7), (8);
-- => INSERT 0 2
INSERT INTO q VALUES (7);
-- => INSERT 0 1
DELETE FROM late WHERE q = 8;
-- => DELETE 1
COMMIT;
BEGIN;
DELETE FROM q WHERE id = 7;
-- => DELETE 1
COMMIT;
-- => ERROR:  23503
INSERT INTO late VALUES (8);
-- => ERROR:  23503
BEGIN;
INSERT INTO late VALUES (9);
-- => INSERT 0 1
SET CONSTRAINTS ALL IMMEDIATE;
-- => ERROR:  23503
ROLLBACK;
SELECT * FROM late;
-- => 7
