-- Bounds.
CREATE TABLE account (id int PRIMARY KEY);
INSERT INTO account SELECT generate_series(0, 9);
CREATE TABLE ledger (id serial, gone int, day date NOT NULL, payer int REFERENCES account ON DELETE CASCADE, amount int CHECK (amount > 0), PRIMARY KEY (id, day)) PARTITION BY RANGE (day);
ALTER TABLE ledger DROP gone;
INSERT INTO ledger (day) VALUES ('2030-01-01');
SELECT * FROM ledger ORDER BY id LIMIT 1;
CREATE TABLE feb PARTITION OF ledger FOR VALUES FROM ('2030-02-01') TO ('2030-03-01');
CREATE INDEX by_payer ON ledger (payer, day DESC);
CREATE TABLE jan PARTITION OF ledger FOR VALUES FROM (MINVALUE) TO ('2030-02-01');
CREATE TABLE bad PARTITION OF ledger FOR VALUES FROM ('2030-02-28') TO (MAXVALUE);
CREATE TABLE bad PARTITION OF ledger FOR VALUES FROM ('2031-01-01') TO ('2031-01-01');
CREATE TABLE bad PARTITION OF ledger FOR VALUES FROM ('2031-01-01') TO (NULL);
CREATE TABLE bad PARTITION OF ledger FOR VALUES IN ('2031-01-01');
CREATE TABLE bad PARTITION OF account DEFAULT;
CREATE TABLE bad (a int PRIMARY KEY, b int) PARTITION BY LIST (b);
CREATE TABLE bad (a int) PARTITION BY LIST (b);
CREATE TABLE rest PARTITION OF ledger DEFAULT;
CREATE TABLE bad PARTITION OF ledger DEFAULT;

-- Routing.
INSERT INTO ledger (day, payer, amount) SELECT date '2030-01-01' + n * 7 % 120, n % 10, n FROM generate_series(1, 300) n;
SELECT tableoid::regclass::text, count(*), min(day), max(day) FROM ledger GROUP BY 1 ORDER BY 1;
SELECT tableoid::regclass, count(*) FROM ledger GROUP BY tableoid ORDER BY 2;
SELECT (SELECT count(*) FROM jan), (SELECT count(*) FROM feb), (SELECT count(*) FROM rest), (SELECT count(*) FROM ONLY ledger);
INSERT INTO ledger VALUES (1000, '2030-02-01', 1, 1) RETURNING tableoid::regclass, *;
INSERT INTO ledger VALUES (1000, '2030-02-01', 1, 1);
INSERT INTO ledger VALUES (1001, '2030-02-01', 77, 1);
INSERT INTO ledger VALUES (1001, '2030-02-01', 1, 0);
INSERT INTO jan VALUES (1001, '2030-02-01', 1, 1);
INSERT INTO rest VALUES (1001, '2030-02-01', 1, 1);
COPY ledger FROM STDIN (FORMAT csv);
1002,2030-01-31,2,5
1003,2030-03-01,,6
1004,2030-01-30,2,7
\.
COPY ledger TO STDOUT;
INSERT INTO ledger VALUES (1002, '2030-01-31', 2, 5), (1002, '2030-02-02', 2, 5) ON CONFLICT (id, day) DO UPDATE SET amount = ledger.amount + excluded.amount RETURNING *;
INSERT INTO ledger VALUES (1002, '2030-01-31', 2, 5) ON CONFLICT (id, day) DO UPDATE SET day = '2030-05-05';
INSERT INTO ledger VALUES (1002, '2030-01-31', 2, 5) ON CONFLICT DO NOTHING;

-- Pruning and order.
SELECT count(*) FROM ledger WHERE day >= '2030-02-01' AND day < '2030-03-01';
SELECT count(*) FROM ledger WHERE day BETWEEN '2030-01-31' AND '2030-03-01';
SELECT count(*) FROM ledger WHERE day <= '2030-02-01';
SELECT count(*) FROM ledger WHERE day < timestamp '2030-02-01 00:00:01';
SELECT count(*) FROM ledger WHERE day IN ('2030-02-01', '2030-03-01', NULL);
SELECT count(*) FROM ledger WHERE id = 5 OR payer = 5;
SELECT id FROM ledger WHERE id > 280 AND payer = 3 ORDER BY amount;
SELECT id FROM ledger ORDER BY id LIMIT 6 OFFSET 3;
SELECT amount FROM ledger ORDER BY id DESC, day DESC LIMIT 6;
SELECT payer, day FROM ledger WHERE payer IN (4, 3) ORDER BY payer, day DESC LIMIT 4 OFFSET 28;
SELECT id FROM ledger ORDER BY payer DESC, day, id DESC LIMIT 6;
SELECT min(id), max(id) FROM ledger;
SELECT d, (SELECT count(*) FROM ledger WHERE day = date '2030-01-01' + d) FROM generate_series(0, 119, 17) d;
SELECT count(*), sum(b.amount) FROM ledger a JOIN ledger b USING (id, day);
SELECT n, l.tableoid::regclass FROM generate_series(300, 301) n LEFT JOIN ledger l ON l.id = n ORDER BY 1;
PREPARE since(date) AS SELECT count(*) FROM ledger WHERE day >= $1;
EXECUTE since('2030-02-28');
EXECUTE since(NULL);
SELECT id FROM ledger WHERE id > 1002 ORDER BY id FOR UPDATE;

-- Triggers, and rows that move.
CREATE TABLE log (n serial, what text);
CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO log (what) VALUES (concat_ws(' ', TG_WHEN, TG_OP, TG_LEVEL, TG_TABLE_NAME)); RETURN coalesce(NEW, OLD); END $$;
CREATE TRIGGER a BEFORE INSERT OR UPDATE OR DELETE ON ledger FOR EACH ROW EXECUTE FUNCTION note();
CREATE TRIGGER b AFTER INSERT OR UPDATE OR DELETE ON ledger FOR EACH ROW EXECUTE FUNCTION note();
CREATE TRIGGER c AFTER INSERT OR UPDATE OR DELETE ON ledger EXECUTE FUNCTION note();
CREATE TRIGGER d AFTER INSERT OR UPDATE OR DELETE ON jan EXECUTE FUNCTION note();
CREATE TRIGGER e AFTER UPDATE ON ledger FOR EACH ROW WHEN (NEW.amount > OLD.amount) EXECUTE FUNCTION note();
UPDATE ledger SET amount = 8 WHERE id = 1004;
UPDATE ledger SET day = day + 5 WHERE id = 1004 RETURNING tableoid::regclass, *;
INSERT INTO ledger VALUES (1005, '2030-01-01', 1, 1);
SELECT what FROM log ORDER BY n;
DROP TRIGGER a ON jan;
DROP TRIGGER a ON ledger;
SELECT tgrelid::regclass::text, tgname, tgparentid <> 0 FROM pg_trigger WHERE NOT tgisinternal ORDER BY 1, 2;
UPDATE jan SET day = '2030-02-02';
UPDATE ledger SET day = day + 20;
UPDATE ONLY ledger SET amount = 0;
DELETE FROM ledger WHERE amount % 7 = 0;
DELETE FROM account WHERE id = 9;
SELECT tableoid::regclass::text, count(*), sum(amount) FROM ledger GROUP BY 1 ORDER BY 1;

-- Changes of the parent reach the partitions, which can't undo them.
ALTER TABLE ledger ADD memo text DEFAULT 'none';
ALTER TABLE ledger RENAME memo TO note;
ALTER TABLE ledger ALTER amount TYPE bigint;
ALTER TABLE ledger ALTER payer SET NOT NULL;
ALTER TABLE ledger ADD CONSTRAINT small CHECK (amount < 100);
ALTER TABLE ledger ADD CONSTRAINT small CHECK (amount < 1000);
ALTER TABLE jan DROP CONSTRAINT small;
ALTER TABLE ledger DROP CONSTRAINT small;
ALTER TABLE ledger ADD UNIQUE (day);
ALTER TABLE ledger ADD UNIQUE (id);
ALTER TABLE ledger DROP day;
ALTER TABLE jan ADD other int;
ALTER TABLE jan DROP note;
ALTER TABLE jan DROP CONSTRAINT jan_pkey;
DROP INDEX jan_payer_day_idx;
CREATE INDEX CONCURRENTLY ON ledger (amount);
CREATE INDEX doubled ON ledger ((amount * 2)) WHERE payer = 1;
SELECT * FROM ledger WHERE amount * 2 BETWEEN 20 AND 110 AND payer = 1 ORDER BY amount * 2;

-- Attaching and detaching.
CREATE TABLE mar PARTITION OF ledger FOR VALUES FROM ('2030-03-01') TO ('2030-04-01');
CREATE TABLE mar (LIKE ledger);
ALTER TABLE ledger ATTACH PARTITION mar FOR VALUES FROM ('2031-03-01') TO ('2031-04-01');
DROP TABLE mar;
CREATE TABLE mar (LIKE ledger INCLUDING CONSTRAINTS);
WITH moved AS (DELETE FROM rest WHERE day < '2030-04-01' RETURNING *) INSERT INTO mar TABLE moved;
ALTER TABLE ledger ATTACH PARTITION mar FOR VALUES FROM ('2030-03-01') TO ('2030-03-09');
ALTER TABLE ledger ATTACH PARTITION account FOR VALUES FROM ('2030-03-01') TO ('2030-04-01');
ALTER TABLE ledger ATTACH PARTITION mar FOR VALUES FROM ('2030-03-01') TO ('2030-04-01');
EXECUTE since('2030-02-28');
SELECT relname, relkind, relispartition, pg_get_expr(relpartbound, oid), pg_get_partkeydef(oid), inhparent::regclass FROM pg_class LEFT JOIN pg_inherits ON inhrelid = oid WHERE relname ~ '^(ledger|jan|mar|rest)' ORDER BY 1;
SELECT conname, conislocal, coninhcount, conparentid <> 0 FROM pg_constraint WHERE conrelid = 'mar'::regclass ORDER BY 1;
SELECT partstrat, partattrs, partdefid::regclass FROM pg_partitioned_table;
SELECT pg_get_partition_constraintdef('mar'::regclass), pg_get_indexdef('by_payer'::regclass);
SELECT t, relid FROM unnest('{mar,ledger,account}'::regclass[]) t, pg_partition_ancestors(t);
ALTER TABLE ledger DETACH PARTITION feb CONCURRENTLY;
ALTER TABLE ledger DETACH PARTITION feb;
ALTER TABLE ledger DETACH PARTITION feb;
INSERT INTO feb VALUES (2000, '2040-01-01', 1, 1);
INSERT INTO ledger VALUES (2000, '2030-02-02', 1, 1) RETURNING tableoid::regclass;
CREATE VIEW everything AS SELECT count(*) FROM ledger;
DROP TABLE rest, feb;
TABLE everything;
ALTER TABLE ledger DETACH PARTITION jan CONCURRENTLY;
TABLE everything;
DROP INDEX by_payer;
SELECT indexname FROM pg_indexes WHERE tablename IN ('jan', 'mar') ORDER BY 1;
TRUNCATE ONLY ledger;
TRUNCATE ledger;
SELECT count(*) FROM mar;
DROP TABLE ledger CASCADE;
SELECT to_regclass('mar'), to_regclass('jan');

-- Lists, and keys made as a dump makes them.
CREATE TABLE site (region text, n int, twice int GENERATED ALWAYS AS (n * 2) STORED) PARTITION BY LIST (region);
CREATE TABLE north PARTITION OF site FOR VALUES IN ('no', 'se', NULL);
CREATE TABLE south PARTITION OF site FOR VALUES IN ('it', 'sm');
CREATE TABLE bad PARTITION OF site FOR VALUES IN ('x', NULL);
INSERT INTO site VALUES ('no', 1), (NULL, 2), ('it', 3), ('se', 4), ('sm', 5);
INSERT INTO site VALUES ('fr', 6);
UPDATE site SET region = 'fr';
UPDATE site SET region = 'it', n = 7 WHERE n = 1 RETURNING *;
SELECT tableoid::regclass, * FROM site WHERE region IS NULL;
SELECT n FROM site WHERE region LIKE 's%' ORDER BY 1;
-- These would divide by zero in a partition that they must not read.
SELECT n FROM site WHERE 1 / (n - 3) < 9 AND region = 'se';
PREPARE beyond(text) AS SELECT n FROM site WHERE 1 / (n - 4) < 9 AND region > $1;
EXECUTE beyond('se');
ALTER TABLE ONLY site ADD CONSTRAINT site_key UNIQUE (region, n);
ALTER TABLE ONLY north ADD CONSTRAINT north_key UNIQUE (region, n);
ALTER INDEX site_key ATTACH PARTITION north_key;
SELECT indisvalid FROM pg_index WHERE indexrelid = 'site_key'::regclass;
SELECT n FROM site WHERE region = 'it' ORDER BY n;
ALTER TABLE ONLY south ADD CONSTRAINT south_key UNIQUE (region, n);
ALTER INDEX site_key ATTACH PARTITION south_key;
SELECT indisvalid FROM pg_index WHERE indexrelid = 'site_key'::regclass;
SELECT * FROM site ORDER BY region, n LIMIT 5;
SELECT pg_get_expr(relpartbound, oid) FROM pg_class WHERE relname = 'north';

-- Rights to the parent are enough, and give none to a partition.
CREATE ROLE surveyor;
GRANT SELECT, INSERT, UPDATE ON site TO surveyor;
SET ROLE surveyor;
UPDATE site SET region = 'no' WHERE n = 3;
SELECT * FROM north;
ALTER TABLE site DETACH PARTITION north;
DROP TABLE north;
RESET ROLE;
DROP TABLE site;
DROP ROLE surveyor;
