-- A COPY that must write row by row still finds each row's partition.
CREATE TABLE entry (id int, gone int, month int, tenant text, amount int CHECK (amount < 100), PRIMARY KEY (id, month)) PARTITION BY LIST (month);
ALTER TABLE entry DROP gone;
CREATE TABLE jan PARTITION OF entry FOR VALUES IN (1);
CREATE TABLE feb (LIKE entry INCLUDING ALL);
ALTER TABLE entry ATTACH PARTITION feb FOR VALUES IN (2);
CREATE FUNCTION add_fee() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.amount := NEW.amount + TG_ARGV[0]::int; RETURN NEW; END $$;
CREATE TRIGGER fee BEFORE INSERT ON entry FOR EACH ROW EXECUTE FUNCTION add_fee(1);
COPY entry FROM STDIN (FORMAT csv);
1,1,teller,1
2,2,teller,2
3,1,other,-1
\.
-- => COPY 3
SELECT tableoid::regclass, * FROM entry ORDER BY id;
-- => jan|1|1|teller|2
-- => feb|2|2|teller|3
-- => jan|3|1|other|0
COPY entry FROM STDIN (FORMAT csv);
4,7,teller,1
\.
-- => ERROR:  23514

-- Disabling the parent's triggers leaves a partition's own.
CREATE TRIGGER own BEFORE INSERT ON feb FOR EACH ROW EXECUTE FUNCTION add_fee(10);
ALTER TABLE entry DISABLE TRIGGER ALL;
INSERT INTO entry VALUES (4, 2, 'teller', 0) RETURNING amount;
-- => 10
-- => INSERT 0 1
ALTER TABLE ONLY entry ENABLE TRIGGER fee;
SELECT tgrelid::regclass::text, tgname, tgenabled FROM pg_trigger ORDER BY 1, 2;
-- => entry|fee|O
-- => feb|fee|D
-- => feb|own|O
-- => jan|fee|D
ALTER TABLE entry ENABLE TRIGGER fee;
INSERT INTO entry VALUES (5, 2, 'teller', 0) RETURNING amount;
-- => 11
-- => INSERT 0 1

-- Only the policies of the table that a statement names count.
CREATE ROLE teller;
GRANT ALL ON entry, jan, feb TO teller;
ALTER TABLE entry ENABLE ROW LEVEL SECURITY;
ALTER TABLE feb ENABLE ROW LEVEL SECURITY;
CREATE POLICY own ON entry USING (tenant = current_user);
CREATE POLICY small ON entry AS RESTRICTIVE FOR INSERT WITH CHECK (amount < 13);
CREATE POLICY modest ON entry AS RESTRICTIVE FOR UPDATE USING (true) WITH CHECK (amount < 30);
SET ROLE teller;
SELECT id FROM entry WHERE 1 / amount < 9 ORDER BY id;
-- => 1
-- => 2
-- => 4
-- => 5
SELECT (SELECT count(*) FROM jan), (SELECT count(*) FROM feb);
-- => 2|0
INSERT INTO entry VALUES (6, 1, 'other', 1);
-- => ERROR:  42501
INSERT INTO entry VALUES (6, 2, 'teller', 2);
-- => ERROR:  42501
INSERT INTO entry VALUES (6, 2, 'teller', 1);
-- => INSERT 0 1
INSERT INTO feb VALUES (7, 2, 'teller', 1);
-- => ERROR:  42501
INSERT INTO jan VALUES (7, 1, 'other', 1);
-- => INSERT 0 1
INSERT INTO entry VALUES (3, 1, 'teller', 1) ON CONFLICT (id, month) DO UPDATE SET tenant = 'teller';
-- => ERROR:  42501
INSERT INTO entry VALUES (1, 1, 'teller', 1) ON CONFLICT (id, month) DO UPDATE SET tenant = 'other';
-- => ERROR:  42501
UPDATE entry SET tenant = 'other' WHERE id = 1;
-- => ERROR:  42501
UPDATE entry SET tenant = 'other', month = 2 WHERE id = 1;
-- => ERROR:  42501
-- A row that moves is checked as an update, after its new partition's triggers.
UPDATE entry SET amount = 19, month = 2 WHERE id = 1;
-- => ERROR:  42501
UPDATE entry SET amount = 18, month = 2 WHERE id = 1 RETURNING *;
-- => 1|2|teller|29
-- => UPDATE 1
DELETE FROM entry;
-- => DELETE 5
RESET ROLE;
SELECT * FROM entry ORDER BY id;
-- => 3|1|other|0
-- => 7|1|other|2
DROP TRIGGER fee ON entry;
SET ROLE teller;
INSERT INTO entry SELECT n, 1, CASE n WHEN 90 THEN 'other' ELSE 'teller' END, 1 FROM generate_series(10, 99) n;
-- => ERROR:  42501
RESET ROLE;
DROP TABLE entry;
DROP ROLE teller;

-- A cascade moves rows, and a deferred check follows them.
CREATE TABLE region (id int PRIMARY KEY);
INSERT INTO region VALUES (1), (2);
-- => INSERT 0 2
CREATE TABLE site (id int, region int CONSTRAINT link REFERENCES region ON UPDATE CASCADE DEFERRABLE) PARTITION BY RANGE (region);
CREATE TABLE near PARTITION OF site FOR VALUES FROM (0) TO (5);
CREATE TABLE far PARTITION OF site DEFAULT;
INSERT INTO site VALUES (1, 1), (2, 2);
-- => INSERT 0 2
UPDATE region SET id = 7 WHERE id = 1;
-- => UPDATE 1
SELECT tableoid::regclass, * FROM site ORDER BY id;
-- => far|1|7
-- => near|2|2
BEGIN;
SET CONSTRAINTS link DEFERRED;
INSERT INTO site VALUES (3, 3), (4, 4);
-- => INSERT 0 2
UPDATE site SET region = 7 WHERE id = 3;
-- => UPDATE 1
SAVEPOINT s;
UPDATE site SET region = 8 WHERE id = 4;
-- => UPDATE 1
SET CONSTRAINTS link IMMEDIATE;
-- => ERROR:  23503
ROLLBACK TO s;
UPDATE site SET region = 7 WHERE id = 4;
-- => UPDATE 1
COMMIT;
ANALYZE site;
SELECT relname, reltuples FROM pg_class WHERE relname IN ('site', 'near', 'far') ORDER BY 1;
-- => far|3
-- => near|1
-- => site|4

-- One statement may change columns and constraints.
ALTER TABLE site ADD size int DEFAULT 1 CHECK (size > 0), ADD owner int REFERENCES region, ADD PRIMARY KEY (id, region);
ALTER TABLE site RENAME CONSTRAINT site_size_check TO positive;
SELECT conname FROM pg_constraint WHERE conrelid = 'far'::regclass ORDER BY 1;
-- => far_pkey
-- => link
-- => positive
-- => site_owner_fkey
UPDATE far SET size = 0;
-- => ERROR:  23514
UPDATE site SET owner = 99;
-- => ERROR:  23503
ALTER TABLE site ALTER size DROP DEFAULT, DROP CONSTRAINT positive, ALTER size TYPE bool USING size > 0;
SELECT * FROM site ORDER BY id;
-- => 1|7|t|NULL
-- => 2|2|t|NULL
-- => 3|7|t|NULL
-- => 4|7|t|NULL
DROP TABLE far;
CREATE TABLE far PARTITION OF site (CONSTRAINT own CHECK (id < 9), UNIQUE (id)) FOR VALUES FROM (5) TO (8);
INSERT INTO site VALUES (9, 7);
-- => ERROR:  23514
SELECT t, pg_partition_root(t), tree.* FROM unnest('{site,far,region}'::regclass[]) t LEFT JOIN pg_partition_tree(t) tree ON true;
-- => site|site|site|NULL|f|0
-- => site|site|near|site|t|1
-- => site|site|far|site|t|1
-- => far|site|far|site|t|0
-- => region|NULL|NULL|NULL|NULL|NULL

-- A concurrent DETACH leaves the bound behind, once.
ALTER TABLE site DETACH PARTITION far CONCURRENTLY;
INSERT INTO far VALUES (1, 2);
-- => ERROR:  23514
ALTER TABLE site ATTACH PARTITION far FOR VALUES FROM (5) TO (8);
ALTER TABLE site DETACH PARTITION far CONCURRENTLY;
SELECT conname FROM pg_constraint WHERE conrelid = 'far'::regclass AND contype = 'c' ORDER BY 1;
-- => far_region_check
-- => own

-- Views and policies outlast a change of columns, and may ask for a row's partition.
CREATE VIEW placed AS SELECT id, tableoid::regclass AS place FROM site;
ALTER TABLE site ADD note text DEFAULT 'none', DROP size;
TABLE placed;
-- => 2|near
CREATE FUNCTION tally() RETURNS bigint LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT count(*) FROM site); END';
CREATE ROLE warden;
GRANT ALL ON site TO warden;
ALTER TABLE site ENABLE ROW LEVEL SECURITY;
ALTER TABLE far ADD note text, DROP size;
ALTER TABLE site ATTACH PARTITION far FOR VALUES FROM (5) TO (8);
CREATE POLICY nearby ON site USING (tableoid = 'near'::regclass);
INSERT INTO site VALUES (5, 7);
-- => INSERT 0 1
SET ROLE warden;
SELECT tally();
-- => 1
INSERT INTO site VALUES (6, 7);
-- => ERROR:  42501
INSERT INTO site VALUES (6, 2);
-- => INSERT 0 1
RESET ROLE;
SELECT tally(), pg_total_relation_size('site');
-- => 3|0
DROP TABLE site CASCADE;
DROP ROLE warden;

-- A partition may hold nothing but NULL.
CREATE TABLE flag (up bool) PARTITION BY LIST (up);
CREATE TABLE raised PARTITION OF flag FOR VALUES IN (true);
CREATE TABLE unset PARTITION OF flag FOR VALUES IN (NULL);
INSERT INTO flag VALUES (true), (NULL);
-- => INSERT 0 2
SELECT count(*), (SELECT count(*) FROM flag WHERE up IS NOT TRUE), (SELECT count(*) FROM flag WHERE up > false) FROM flag;
-- => 2|1|1
CREATE INDEX by_state ON flag (up);
SELECT * FROM pg_partition_tree('by_state');
-- => by_state|NULL|f|0
-- => raised_up_idx|by_state|t|1
-- => unset_up_idx|by_state|t|1
DELETE FROM flag;
-- => DELETE 2
CREATE TABLE state (up bool PRIMARY KEY);
ALTER TABLE flag ADD FOREIGN KEY (up) REFERENCES state;
ALTER TABLE flag ATTACH PARTITION state FOR VALUES IN (false);
-- => ERROR:  0A000
