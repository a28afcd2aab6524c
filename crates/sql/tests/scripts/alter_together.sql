-- A new column's value must fit its type.
CREATE SEQUENCE big START 3000000000;
CREATE TABLE t (k int PRIMARY KEY);
INSERT INTO t VALUES (1), (2);
-- => INSERT 0 2
ALTER TABLE t ADD n int DEFAULT nextval('big');
-- => ERROR:  22003
ALTER TABLE t ADD n smallint DEFAULT nextval('big');
-- => ERROR:  22003
-- A row's new columns are filled together.
CREATE SEQUENCE s;
ALTER TABLE t ADD n bigint DEFAULT nextval('s'), ADD r text DEFAULT 'INV-' || currval('s'), ADD g bigint GENERATED ALWAYS AS (n * 2) STORED, ADD c int NOT NULL DEFAULT 7;
SELECT * FROM t ORDER BY k;
-- => 1|1|INV-1|2|7
-- => 2|2|INV-2|4|7
ALTER TABLE t ADD x int NOT NULL, ADD y serial;
-- => ERROR:  23502
-- Every USING reads the old row, and constraints are judged afterwards.
CREATE TABLE invoice (id int PRIMARY KEY, paid numeric(12, 2), total numeric(12, 2), CHECK (paid <= total));
INSERT INTO invoice VALUES (1, 5, 10);
-- => INSERT 0 1
ALTER TABLE invoice ALTER paid TYPE bigint USING paid * 100, ALTER total TYPE bigint USING total * 100;
TABLE invoice;
-- => 1|500|1000
ALTER TABLE invoice ALTER paid TYPE int USING total, ALTER total TYPE int USING paid;
-- => ERROR:  23514
ALTER TABLE invoice ALTER paid TYPE int USING total, ALTER total TYPE int USING paid, DROP CONSTRAINT invoice_check, ADD twice int GENERATED ALWAYS AS (paid * 2) STORED;
TABLE invoice;
-- => 1|1000|500|2000
CREATE TABLE account (id int PRIMARY KEY, parent int REFERENCES account);
INSERT INTO account VALUES (1, NULL), (2, 1);
-- => INSERT 0 2
ALTER TABLE account ALTER id TYPE text;
-- => ERROR:  42804
ALTER TABLE account ALTER id TYPE text, ALTER parent TYPE text USING parent + 5;
-- => ERROR:  23503
ALTER TABLE account ALTER id TYPE text, ALTER parent TYPE text;
SELECT * FROM account WHERE id = '2';
-- => 2|1
-- USING may read a column that the statement drops, also one that old rows lack.
CREATE TABLE fee (id int PRIMARY KEY, cents int);
INSERT INTO fee VALUES (1, 50);
-- => INSERT 0 1
ALTER TABLE fee ADD euros int DEFAULT 2, ADD kept int DEFAULT 9;
INSERT INTO fee VALUES (2, 1, 3, 4);
-- => INSERT 0 1
ALTER TABLE fee ALTER cents TYPE bigint USING euros * 100 + cents, DROP euros, ADD euros text, ALTER kept TYPE bigint;
SELECT * FROM fee ORDER BY id;
-- => 1|250|9|NULL
-- => 2|301|4|NULL
ALTER TABLE fee ALTER kept TYPE text, DROP kept;
-- => ERROR:  42703
-- A new column's constraint may need what the statement adds later.
CREATE TABLE booking (id int, code text);
INSERT INTO booking VALUES (1, 'a');
-- => INSERT 0 1
ALTER TABLE booking ADD starts date CHECK (starts <= ends), ADD ends date;
ALTER TABLE booking ADD follows int REFERENCES booking, ADD PRIMARY KEY (id);
ALTER TABLE booking ADD replaces text DEFAULT 'b' REFERENCES booking (code), ADD UNIQUE (code);
-- => ERROR:  23503
CREATE UNIQUE INDEX by_code ON booking (code);
ALTER TABLE booking ADD IF NOT EXISTS code text CHECK (false), ADD replaces text REFERENCES booking (code);
CREATE TABLE node (id int, parent int);
CREATE UNIQUE INDEX by_id ON node (id);
ALTER TABLE node ADD FOREIGN KEY (parent) REFERENCES node, ADD PRIMARY KEY USING INDEX by_id;
INSERT INTO node VALUES (1, 2);
-- => ERROR:  23503
-- Only text has a collation.
CREATE TABLE f (a int COLLATE "C");
-- => ERROR:  42804
CREATE TABLE f (a text COLLATE "C", b varchar(3)[] COLLATE "C", c int);
ALTER TABLE f ALTER c TYPE bigint COLLATE "C";
-- => ERROR:  42804
ALTER TABLE f ALTER c TYPE text COLLATE "C";
