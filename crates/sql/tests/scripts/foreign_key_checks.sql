-- A statement can't give a child to a parent that it then takes away.
CREATE TABLE account (id int PRIMARY KEY);
CREATE TABLE closing (account int REFERENCES account ON DELETE CASCADE ON UPDATE CASCADE);
INSERT INTO account VALUES (1);
-- => INSERT 0 1
WITH c AS (INSERT INTO closing VALUES (1) RETURNING account) DELETE FROM account WHERE id IN (TABLE c);
-- => ERROR:  23503
WITH c AS (INSERT INTO closing VALUES (1) RETURNING account) UPDATE account SET id = 2 WHERE id IN (TABLE c);
-- => ERROR:  23503
CREATE TABLE staff (id int PRIMARY KEY, boss int REFERENCES staff ON UPDATE CASCADE);
INSERT INTO staff VALUES (1, NULL), (2, NULL);
-- => INSERT 0 2
UPDATE staff SET id = CASE id WHEN 2 THEN 3 ELSE id END, boss = CASE id WHEN 1 THEN 2 END;
-- => ERROR:  23503
UPDATE staff SET boss = 1;
-- => UPDATE 2
UPDATE staff SET id = id + 10;
-- => UPDATE 2
SELECT * FROM staff ORDER BY id;
-- => 11|11
-- => 12|11
-- A check is about its own row, and follows it to another primary key.
CREATE TABLE late (id int PRIMARY KEY, account int);
INSERT INTO late VALUES (1, 9);
-- => INSERT 0 1
ALTER TABLE late ADD FOREIGN KEY (account) REFERENCES account INITIALLY DEFERRED NOT VALID;
BEGIN;
INSERT INTO late VALUES (2, 9);
-- => INSERT 0 1
DELETE FROM late WHERE id = 2;
-- => DELETE 1
UPDATE late SET id = 3;
-- => UPDATE 1
COMMIT;
BEGIN;
INSERT INTO late VALUES (4, 8);
-- => INSERT 0 1
UPDATE late SET id = 5 WHERE id = 4;
-- => UPDATE 1
COMMIT;
-- => ERROR:  23503
DELETE FROM late;
-- => DELETE 1
ALTER TABLE late VALIDATE CONSTRAINT late_account_fkey;
BEGIN;
INSERT INTO late VALUES (4, 8);
-- => INSERT 0 1
UPDATE late SET id = 5;
-- => UPDATE 1
COMMIT;
-- => ERROR:  23503
CREATE TABLE pair (a int, b int, PRIMARY KEY (a, b));
CREATE TABLE whole (a int, b int, FOREIGN KEY (a, b) REFERENCES pair MATCH FULL INITIALLY DEFERRED);
INSERT INTO pair VALUES (1, 1);
-- => INSERT 0 1
BEGIN;
INSERT INTO whole VALUES (1, NULL);
-- => INSERT 0 1
UPDATE whole SET b = 1;
-- => UPDATE 1
COMMIT;
INSERT INTO whole VALUES (1, NULL);
-- => ERROR:  23503
-- A table can't change under a pending check.
BEGIN;
INSERT INTO late VALUES (6, 1);
-- => INSERT 0 1
SAVEPOINT s;
ALTER TABLE late ALTER account TYPE bigint USING account * 10;
-- => ERROR:  55006
ROLLBACK TO s;
TRUNCATE late;
-- => ERROR:  55006
ROLLBACK TO s;
DROP TABLE late;
-- => ERROR:  55006
ROLLBACK TO s;
CREATE INDEX ON late (account);
-- => ERROR:  55006
ROLLBACK TO s;
SET CONSTRAINTS ALL IMMEDIATE;
ALTER TABLE late ADD note text;
ROLLBACK TO s;
ALTER TABLE late ADD note text;
-- => ERROR:  55006
ROLLBACK TO s;
ALTER TABLE late RENAME id TO number;
COMMIT;
BEGIN;
DELETE FROM account;
-- => DELETE 1
SAVEPOINT s;
ALTER TABLE account ALTER id TYPE bigint;
-- => ERROR:  55006
ROLLBACK TO s;
ALTER TABLE late DROP CONSTRAINT late_account_fkey;
-- => ERROR:  55006
ROLLBACK;
-- A check that has passed is made again if what satisfied it is rolled back.
BEGIN;
INSERT INTO late VALUES (7, 7);
-- => INSERT 0 1
SAVEPOINT s;
INSERT INTO account VALUES (7);
-- => INSERT 0 1
SET CONSTRAINTS ALL IMMEDIATE;
ROLLBACK TO s;
COMMIT;
-- => ERROR:  23503
-- Values of different types are compared, and not rounded.
CREATE TABLE kinds (r real UNIQUE, d date UNIQUE, n numeric UNIQUE, v varchar(5) UNIQUE, c char(3) UNIQUE, m name UNIQUE);
INSERT INTO kinds VALUES (0.1, '2030-01-01', 1.0, 'EUR', 'a', repeat('x', 63)), (0.5, NULL, 1.5, 'EUR ', NULL, NULL);
-- => INSERT 0 2
CREATE TABLE others (r float8 REFERENCES kinds (r), d timestamp REFERENCES kinds (d), n int REFERENCES kinds (n), v char(4) REFERENCES kinds (v), c text REFERENCES kinds (c), m text REFERENCES kinds (m));
INSERT INTO others (r) VALUES (0.1);
-- => ERROR:  23503
INSERT INTO others (r) VALUES (1e300);
-- => ERROR:  23503
INSERT INTO others (d) VALUES ('2030-01-01 12:00');
-- => ERROR:  23503
INSERT INTO others (n) VALUES (2);
-- => ERROR:  23503
INSERT INTO others (m) VALUES (repeat('x', 64));
-- => ERROR:  23503
INSERT INTO others VALUES (0.1::real, '2030-01-01', 1, 'EUR', 'a  ', repeat('x', 63));
-- => INSERT 0 1
DELETE FROM kinds WHERE r = 0.5;
-- => DELETE 1
UPDATE kinds SET r = 2;
-- => ERROR:  23503
UPDATE kinds SET d = NULL;
-- => ERROR:  23503
UPDATE kinds SET n = 1.1;
-- => ERROR:  23503
UPDATE kinds SET v = 'EUR ';
-- => ERROR:  23503
UPDATE kinds SET c = 'b';
-- => ERROR:  23503
UPDATE kinds SET m = 'y';
-- => ERROR:  23503
CREATE TABLE loose (r float8, n numeric);
INSERT INTO loose VALUES (0.1);
-- => INSERT 0 1
ALTER TABLE loose ADD FOREIGN KEY (r) REFERENCES kinds (r);
-- => ERROR:  23503
ALTER TABLE loose ADD FOREIGN KEY (n) REFERENCES account;
-- => ERROR:  42804
-- An action may set just some columns.
CREATE TABLE tenant (a int, b int DEFAULT 2, FOREIGN KEY (a, b) REFERENCES pair ON DELETE SET NULL (b));
CREATE TABLE fallback (a int, b int DEFAULT 1, FOREIGN KEY (a, b) REFERENCES pair ON DELETE SET DEFAULT (b));
CREATE TABLE bad (a int, b int, c int, FOREIGN KEY (a, b) REFERENCES pair ON DELETE SET NULL (c));
-- => ERROR:  42P10
CREATE TABLE bad (a int, b int, FOREIGN KEY (a, b) REFERENCES pair ON UPDATE SET NULL (a));
-- => ERROR:  0A000
INSERT INTO pair VALUES (1, 2);
-- => INSERT 0 1
INSERT INTO tenant VALUES (1, 2);
-- => INSERT 0 1
INSERT INTO fallback VALUES (1, 2);
-- => INSERT 0 1
DELETE FROM pair WHERE b = 2;
-- => DELETE 1
SELECT * FROM tenant, fallback;
-- => 1|NULL|1|1
SELECT pg_get_constraintdef(oid), confdelsetcols FROM pg_constraint WHERE conrelid = 'tenant'::regclass;
-- => FOREIGN KEY (a, b) REFERENCES pair(a, b) ON DELETE SET NULL (b)|{2}

-- A parent's constraints act oldest first, whichever tables have them.
CREATE TABLE client (id int PRIMARY KEY);
CREATE TABLE shipment (id int PRIMARY KEY, client int REFERENCES client ON DELETE CASCADE);
CREATE TABLE address (id int PRIMARY KEY, client int REFERENCES client ON DELETE CASCADE);
CREATE TABLE stop (shipment int REFERENCES shipment ON DELETE CASCADE, address int REFERENCES address);
INSERT INTO client VALUES (1), (2);
-- => INSERT 0 2
INSERT INTO shipment VALUES (1, 1), (2, 2);
-- => INSERT 0 2
INSERT INTO address VALUES (1, 1), (2, 2);
-- => INSERT 0 2
INSERT INTO stop VALUES (1, 1), (2, 2);
-- => INSERT 0 2
ALTER TABLE shipment ADD broker int REFERENCES client;
DELETE FROM client WHERE id = 1;
-- => DELETE 1
ALTER TABLE shipment DROP broker;
DELETE FROM client WHERE id = 2;
-- => DELETE 1

-- A child that moves before its parent does is not checked ahead of the parent's action.
CREATE TABLE crew (id int PRIMARY KEY, boss int REFERENCES crew ON UPDATE CASCADE, mentor int REFERENCES crew ON UPDATE SET NULL);
INSERT INTO crew VALUES (1, 2, 3), (2, 3, NULL), (3, NULL, 1);
-- => INSERT 0 3
UPDATE crew SET id = id + 10;
-- => UPDATE 3
SELECT * FROM crew ORDER BY id;
-- => 11|12|NULL
-- => 12|13|NULL
-- => 13|NULL|NULL

-- A queued check follows its row through several moves, and through a rollback of one.
ALTER TABLE crew ADD ship int REFERENCES client INITIALLY DEFERRED;
BEGIN;
UPDATE crew SET ship = 9 WHERE id = 11;
-- => UPDATE 1
UPDATE crew SET id = 21 WHERE id = 11;
-- => UPDATE 1
SAVEPOINT s;
UPDATE crew SET ship = 8 WHERE id = 21;
-- => UPDATE 1
ROLLBACK TO s;
UPDATE crew SET id = 31 WHERE id = 21;
-- => UPDATE 1
COMMIT;
-- => ERROR:  23503
