-- Bounds.
CREATE TABLE account (id int PRIMARY KEY);
INSERT INTO account SELECT generate_series(0, 9);
-- => INSERT 0 10
CREATE TABLE ledger (id serial, gone int, day date NOT NULL, payer int REFERENCES account ON DELETE CASCADE, amount int CHECK (amount > 0), PRIMARY KEY (id, day)) PARTITION BY RANGE (day);
ALTER TABLE ledger DROP gone;
INSERT INTO ledger (day) VALUES ('2030-01-01');
-- => ERROR:  23514
SELECT * FROM ledger ORDER BY id LIMIT 1;
CREATE TABLE feb PARTITION OF ledger FOR VALUES FROM ('2030-02-01') TO ('2030-03-01');
CREATE INDEX by_payer ON ledger (payer, day DESC);
CREATE TABLE jan PARTITION OF ledger FOR VALUES FROM (MINVALUE) TO ('2030-02-01');
CREATE TABLE bad PARTITION OF ledger FOR VALUES FROM ('2030-02-28') TO (MAXVALUE);
-- => ERROR:  42P17
CREATE TABLE bad PARTITION OF ledger FOR VALUES FROM ('2031-01-01') TO ('2031-01-01');
-- => ERROR:  42P17
CREATE TABLE bad PARTITION OF ledger FOR VALUES FROM ('2031-01-01') TO (NULL);
-- => ERROR:  42P17
CREATE TABLE bad PARTITION OF ledger FOR VALUES IN ('2031-01-01');
-- => ERROR:  42P16
CREATE TABLE bad PARTITION OF account DEFAULT;
-- => ERROR:  42P17
CREATE TABLE bad (a int PRIMARY KEY, b int) PARTITION BY LIST (b);
-- => ERROR:  0A000
CREATE TABLE bad (a int) PARTITION BY LIST (b);
-- => ERROR:  42703
CREATE TABLE rest PARTITION OF ledger DEFAULT;
CREATE TABLE bad PARTITION OF ledger DEFAULT;
-- => ERROR:  42P17

-- Routing.
INSERT INTO ledger (day, payer, amount) SELECT date '2030-01-01' + n * 7 % 120, n % 10, n FROM generate_series(1, 300) n;
-- => INSERT 0 300
SELECT tableoid::regclass::text, count(*), min(day), max(day) FROM ledger GROUP BY 1 ORDER BY 1;
-- => feb|72|2030-02-01|2030-02-28
-- => jan|78|2030-01-01|2030-01-31
-- => rest|150|2030-03-01|2030-04-30
SELECT tableoid::regclass, count(*) FROM ledger GROUP BY tableoid ORDER BY 2;
-- => feb|72
-- => jan|78
-- => rest|150
SELECT (SELECT count(*) FROM jan), (SELECT count(*) FROM feb), (SELECT count(*) FROM rest), (SELECT count(*) FROM ONLY ledger);
-- => 78|72|150|0
INSERT INTO ledger VALUES (1000, '2030-02-01', 1, 1) RETURNING tableoid::regclass, *;
-- => feb|1000|2030-02-01|1|1
-- => INSERT 0 1
INSERT INTO ledger VALUES (1000, '2030-02-01', 1, 1);
-- => ERROR:  23505
INSERT INTO ledger VALUES (1001, '2030-02-01', 77, 1);
-- => ERROR:  23503
INSERT INTO ledger VALUES (1001, '2030-02-01', 1, 0);
-- => ERROR:  23514
INSERT INTO jan VALUES (1001, '2030-02-01', 1, 1);
-- => ERROR:  23514
INSERT INTO rest VALUES (1001, '2030-02-01', 1, 1);
-- => ERROR:  23514
COPY ledger FROM STDIN (FORMAT csv);
1002,2030-01-31,2,5
1003,2030-03-01,,6
1004,2030-01-30,2,7
\.
-- => COPY 3
COPY ledger TO STDOUT;
-- => ERROR:  42809
INSERT INTO ledger VALUES (1002, '2030-01-31', 2, 5), (1002, '2030-02-02', 2, 5) ON CONFLICT (id, day) DO UPDATE SET amount = ledger.amount + excluded.amount RETURNING *;
-- => 1002|2030-01-31|2|10
-- => 1002|2030-02-02|2|5
-- => INSERT 0 2
INSERT INTO ledger VALUES (1002, '2030-01-31', 2, 5) ON CONFLICT (id, day) DO UPDATE SET day = '2030-05-05';
-- => ERROR:  0A000
INSERT INTO ledger VALUES (1002, '2030-01-31', 2, 5) ON CONFLICT DO NOTHING;
-- => INSERT 0 0

-- Pruning and order.
SELECT count(*) FROM ledger WHERE day >= '2030-02-01' AND day < '2030-03-01';
-- => 74
SELECT count(*) FROM ledger WHERE day BETWEEN '2030-01-31' AND '2030-03-01';
-- => 80
SELECT count(*) FROM ledger WHERE day <= '2030-02-01';
-- => 83
SELECT count(*) FROM ledger WHERE day < timestamp '2030-02-01 00:00:01';
-- => 83
SELECT count(*) FROM ledger WHERE day IN ('2030-02-01', '2030-03-01', NULL);
-- => 6
SELECT count(*) FROM ledger WHERE id = 5 OR payer = 5;
-- => 31
SELECT id FROM ledger WHERE id > 280 AND payer = 3 ORDER BY amount;
-- => 284
-- => 294
SELECT id FROM ledger ORDER BY id LIMIT 6 OFFSET 3;
-- => 5
-- => 6
-- => 7
-- => 8
-- => 9
-- => 10
SELECT amount FROM ledger ORDER BY id DESC, day DESC LIMIT 6;
-- => 7
-- => 6
-- => 5
-- => 10
-- => 1
-- => 300
SELECT payer, day FROM ledger WHERE payer IN (4, 3) ORDER BY payer, day DESC LIMIT 4 OFFSET 28;
-- => 3|2030-01-02
-- => 3|2030-01-02
-- => 4|2030-04-29
-- => 4|2030-04-29
SELECT id FROM ledger ORDER BY payer DESC, day, id DESC LIMIT 6;
-- => 1003
-- => 190
-- => 70
-- => 260
-- => 140
-- => 20
SELECT min(id), max(id) FROM ledger;
-- => 2|1004
SELECT d, (SELECT count(*) FROM ledger WHERE day = date '2030-01-01' + d) FROM generate_series(0, 119, 17) d;
-- => 0|2
-- => 17|2
-- => 34|3
-- => 51|2
-- => 68|3
-- => 85|2
-- => 102|2
-- => 119|3
SELECT count(*), sum(b.amount) FROM ledger a JOIN ledger b USING (id, day);
-- => 305|45179
SELECT n, l.tableoid::regclass FROM generate_series(300, 301) n LEFT JOIN ledger l ON l.id = n ORDER BY 1;
-- => 300|feb
-- => 301|rest
PREPARE since(date) AS SELECT count(*) FROM ledger WHERE day >= $1;
EXECUTE since('2030-02-28');
-- => 153
EXECUTE since(NULL);
-- => 0
SELECT id FROM ledger WHERE id > 1002 ORDER BY id FOR UPDATE;
-- => 1003
-- => 1004

-- Triggers, and rows that move.
CREATE TABLE log (n serial, what text);
CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO log (what) VALUES (concat_ws(' ', TG_WHEN, TG_OP, TG_LEVEL, TG_TABLE_NAME)); RETURN coalesce(NEW, OLD); END $$;
CREATE TRIGGER a BEFORE INSERT OR UPDATE OR DELETE ON ledger FOR EACH ROW EXECUTE FUNCTION note();
CREATE TRIGGER b AFTER INSERT OR UPDATE OR DELETE ON ledger FOR EACH ROW EXECUTE FUNCTION note();
CREATE TRIGGER c AFTER INSERT OR UPDATE OR DELETE ON ledger EXECUTE FUNCTION note();
CREATE TRIGGER d AFTER INSERT OR UPDATE OR DELETE ON jan EXECUTE FUNCTION note();
CREATE TRIGGER e AFTER UPDATE ON ledger FOR EACH ROW WHEN (NEW.amount > OLD.amount) EXECUTE FUNCTION note();
UPDATE ledger SET amount = 8 WHERE id = 1004;
-- => UPDATE 1
UPDATE ledger SET day = day + 5 WHERE id = 1004 RETURNING tableoid::regclass, *;
-- => feb|1004|2030-02-04|2|8
-- => UPDATE 1
INSERT INTO ledger VALUES (1005, '2030-01-01', 1, 1);
-- => INSERT 0 1
SELECT what FROM log ORDER BY n;
-- => BEFORE UPDATE ROW jan
-- => AFTER UPDATE ROW jan
-- => AFTER UPDATE ROW jan
-- => AFTER UPDATE STATEMENT ledger
-- => BEFORE UPDATE ROW jan
-- => BEFORE DELETE ROW jan
-- => BEFORE INSERT ROW feb
-- => AFTER DELETE ROW jan
-- => AFTER INSERT ROW feb
-- => AFTER UPDATE STATEMENT ledger
-- => BEFORE INSERT ROW jan
-- => AFTER INSERT ROW jan
-- => AFTER INSERT STATEMENT ledger
DROP TRIGGER a ON jan;
-- => ERROR:  2BP01
DROP TRIGGER a ON ledger;
SELECT tgrelid::regclass::text, tgname, tgparentid <> 0 FROM pg_trigger WHERE NOT tgisinternal ORDER BY 1, 2;
-- => feb|b|t
-- => feb|e|t
-- => jan|b|t
-- => jan|d|f
-- => jan|e|t
-- => ledger|b|f
-- => ledger|c|f
-- => ledger|e|f
-- => rest|b|t
-- => rest|e|t
UPDATE jan SET day = '2030-02-02';
-- => ERROR:  23514
UPDATE ledger SET day = day + 20;
-- => UPDATE 306
UPDATE ONLY ledger SET amount = 0;
-- => UPDATE 0
DELETE FROM ledger WHERE amount % 7 = 0;
-- => DELETE 42
DELETE FROM account WHERE id = 9;
-- => DELETE 1
SELECT what, count(*) FROM log GROUP BY 1 ORDER BY 1;
-- => AFTER DELETE ROW feb|69
-- => AFTER DELETE ROW jan|59
-- => AFTER DELETE ROW rest|46
-- => AFTER DELETE STATEMENT ledger|2
-- => AFTER INSERT ROW feb|54
-- => AFTER INSERT ROW jan|1
-- => AFTER INSERT ROW rest|52
-- => AFTER INSERT STATEMENT ledger|1
-- => AFTER UPDATE ROW feb|23
-- => AFTER UPDATE ROW jan|29
-- => AFTER UPDATE ROW rest|151
-- => AFTER UPDATE STATEMENT ledger|4
-- => BEFORE DELETE ROW jan|1
-- => BEFORE INSERT ROW feb|1
-- => BEFORE INSERT ROW jan|1
-- => BEFORE UPDATE ROW jan|2
SELECT tableoid::regclass::text, count(*), sum(amount) FROM ledger GROUP BY 1 ORDER BY 1;
-- => feb|59|8235
-- => jan|22|3290
-- => rest|157|23331

-- Changes of the parent reach the partitions, which can't undo them.
ALTER TABLE ledger ADD memo text DEFAULT 'none';
ALTER TABLE ledger RENAME memo TO note;
ALTER TABLE ledger ALTER amount TYPE bigint;
-- => ERROR:  0A000
ALTER TABLE ledger ALTER payer SET NOT NULL;
-- => ERROR:  23502
ALTER TABLE ledger ADD CONSTRAINT small CHECK (amount < 100);
-- => ERROR:  23514
ALTER TABLE ledger ADD CONSTRAINT small CHECK (amount < 1000);
ALTER TABLE jan DROP CONSTRAINT small;
-- => ERROR:  42P16
ALTER TABLE ledger DROP CONSTRAINT small;
ALTER TABLE ledger ADD UNIQUE (day);
-- => ERROR:  23505
ALTER TABLE ledger ADD UNIQUE (id);
-- => ERROR:  0A000
ALTER TABLE ledger DROP day;
-- => ERROR:  42P16
ALTER TABLE jan ADD other int;
-- => ERROR:  42809
ALTER TABLE jan DROP note;
-- => ERROR:  42P16
ALTER TABLE jan DROP CONSTRAINT jan_pkey;
-- => ERROR:  42P16
DROP INDEX jan_payer_day_idx;
-- => ERROR:  2BP01
CREATE INDEX CONCURRENTLY ON ledger (amount);
-- => ERROR:  0A000
CREATE INDEX doubled ON ledger ((amount * 2)) WHERE payer = 1;
SELECT * FROM ledger WHERE amount * 2 BETWEEN 20 AND 110 AND payer = 1 ORDER BY amount * 2;
-- => 12|2030-04-08|1|11|none
-- => 32|2030-04-28|1|31|none
-- => 42|2030-03-09|1|41|none
-- => 52|2030-05-18|1|51|none

-- Attaching and detaching.
CREATE TABLE mar PARTITION OF ledger FOR VALUES FROM ('2030-03-01') TO ('2030-04-01');
-- => ERROR:  23514
CREATE TABLE mar (LIKE ledger);
ALTER TABLE ledger ATTACH PARTITION mar FOR VALUES FROM ('2031-03-01') TO ('2031-04-01');
-- => ERROR:  42804
DROP TABLE mar;
CREATE TABLE mar (id int NOT NULL, gone int, day date NOT NULL, payer int, amount bigint CONSTRAINT ledger_amount_check CHECK (amount > 0), note text);
ALTER TABLE mar DROP gone;
WITH moved AS (DELETE FROM rest WHERE day < '2030-04-01' RETURNING *) INSERT INTO mar TABLE moved;
-- => INSERT 0 62
ALTER TABLE ledger ATTACH PARTITION mar FOR VALUES FROM ('2030-03-01') TO ('2030-03-09');
-- => ERROR:  42804
ALTER TABLE ledger ATTACH PARTITION account FOR VALUES FROM ('2030-03-01') TO ('2030-04-01');
-- => ERROR:  42804
ALTER TABLE ledger ATTACH PARTITION mar FOR VALUES FROM ('2030-03-01') TO ('2030-04-01');
-- => ERROR:  42804
EXECUTE since('2030-02-28');
-- => 97
SELECT relname, relkind, relispartition, pg_get_expr(relpartbound, oid), pg_get_partkeydef(oid), inhparent::regclass FROM pg_class LEFT JOIN pg_inherits ON inhrelid = oid WHERE relname ~ '^(ledger|jan|mar|rest)' ORDER BY 1;
-- => jan|r|t|FOR VALUES FROM (MINVALUE) TO ('2030-02-01')|NULL|ledger
-- => jan_expr_idx|i|t|NULL|NULL|doubled
-- => jan_payer_day_idx|i|t|NULL|NULL|by_payer
-- => jan_pkey|i|t|NULL|NULL|ledger_pkey
-- => ledger|p|f|NULL|RANGE (day)|NULL
-- => ledger_id_seq|S|f|NULL|NULL|NULL
-- => ledger_pkey|I|f|NULL|NULL|NULL
-- => mar|r|f|NULL|NULL|NULL
-- => rest|r|t|DEFAULT|NULL|ledger
-- => rest_expr_idx|i|t|NULL|NULL|doubled
-- => rest_payer_day_idx|i|t|NULL|NULL|by_payer
-- => rest_pkey|i|t|NULL|NULL|ledger_pkey
SELECT conname, conislocal, coninhcount, conparentid <> 0 FROM pg_constraint WHERE conrelid = 'mar'::regclass ORDER BY 1;
-- => ledger_amount_check|t|0|f
SELECT partstrat, partattrs, partdefid::regclass FROM pg_partitioned_table;
-- => r|3|rest
SELECT pg_get_partition_constraintdef('mar'::regclass), pg_get_indexdef('by_payer'::regclass);
-- => NULL|CREATE INDEX by_payer ON ONLY public.ledger USING btree (payer, day DESC)
SELECT t, relid FROM unnest('{mar,ledger,account}'::regclass[]) t, pg_partition_ancestors(t);
-- => ledger|ledger
ALTER TABLE ledger DETACH PARTITION feb CONCURRENTLY;
-- => ERROR:  55000
ALTER TABLE ledger DETACH PARTITION feb;
ALTER TABLE ledger DETACH PARTITION feb;
-- => ERROR:  42P01
INSERT INTO feb VALUES (2000, '2040-01-01', 1, 1);
-- => INSERT 0 1
INSERT INTO ledger VALUES (2000, '2030-02-02', 1, 1) RETURNING tableoid::regclass;
-- => rest
-- => INSERT 0 1
CREATE VIEW everything AS SELECT count(*) FROM ledger;
DROP TABLE rest, feb;
SELECT day FROM ledger WHERE payer = 1 ORDER BY day LIMIT 5;
-- => 2030-01-21
-- => 2030-01-28
-- => 2030-01-28
-- => 2030-01-28
SELECT day FROM ledger WHERE payer = 1 ORDER BY day DESC LIMIT 5;
-- => 2030-01-28
-- => 2030-01-28
-- => 2030-01-28
-- => 2030-01-21
TABLE everything;
-- => 22
ALTER TABLE ledger DETACH PARTITION jan CONCURRENTLY;
TABLE everything;
-- => 0
DROP INDEX by_payer;
SELECT indexname FROM pg_indexes WHERE tablename IN ('jan', 'mar') ORDER BY 1;
-- => jan_expr_idx
-- => jan_payer_day_idx
-- => jan_pkey
TRUNCATE ONLY ledger;
-- => ERROR:  42809
TRUNCATE ledger;
SELECT count(*) FROM mar;
-- => 62
DROP TABLE ledger CASCADE;
SELECT to_regclass('mar'), to_regclass('jan');
-- => mar|jan

-- Lists, and keys made as a dump makes them.
CREATE TABLE site (region text, n int, twice int GENERATED ALWAYS AS (n * 2) STORED) PARTITION BY LIST (region);
CREATE TABLE north PARTITION OF site FOR VALUES IN ('no', 'se', NULL);
CREATE TABLE south PARTITION OF site FOR VALUES IN ('it', 'sm');
CREATE TABLE bad PARTITION OF site FOR VALUES IN ('x', NULL);
-- => ERROR:  42P17
INSERT INTO site VALUES ('no', 1), (NULL, 2), ('it', 3), ('se', 4), ('sm', 5);
-- => INSERT 0 5
INSERT INTO site VALUES ('fr', 6);
-- => ERROR:  23514
UPDATE site SET region = 'fr';
-- => ERROR:  23514
UPDATE site SET region = 'it', n = 7 WHERE n = 1 RETURNING *;
-- => it|7|14
-- => UPDATE 1
SELECT tableoid::regclass, * FROM site WHERE region IS NULL;
-- => north|NULL|2|4
SELECT n FROM site WHERE region LIKE 's%' ORDER BY 1;
-- => 4
-- => 5
-- These would divide by zero in a partition that they must not read.
SELECT n FROM site WHERE 1 / (n - 3) < 9 AND region = 'se';
-- => 4
PREPARE beyond(text) AS SELECT n FROM site WHERE 1 / (n - 4) < 9 AND region > $1;
EXECUTE beyond('se');
-- => 5
ALTER TABLE ONLY site ADD CONSTRAINT site_key UNIQUE (region, n);
ALTER TABLE ONLY north ADD CONSTRAINT north_key UNIQUE (region, n);
ALTER INDEX site_key ATTACH PARTITION north_key;
SELECT indisvalid FROM pg_index WHERE indexrelid = 'site_key'::regclass;
-- => f
SELECT n FROM site WHERE region = 'it' ORDER BY n;
-- => 3
-- => 7
ALTER TABLE ONLY south ADD CONSTRAINT south_key UNIQUE (region, n);
ALTER INDEX site_key ATTACH PARTITION south_key;
SELECT indisvalid FROM pg_index WHERE indexrelid = 'site_key'::regclass;
-- => t
SELECT * FROM site ORDER BY region, n LIMIT 5;
-- => it|3|6
-- => it|7|14
-- => se|4|8
-- => sm|5|10
-- => NULL|2|4
SELECT pg_get_expr(relpartbound, oid) FROM pg_class WHERE relname = 'north';
-- => FOR VALUES IN ('no', 'se', NULL)

-- Rights to the parent are enough, and give none to a partition.
CREATE ROLE surveyor;
GRANT SELECT, INSERT, UPDATE ON site TO surveyor;
SET ROLE surveyor;
UPDATE site SET region = 'no' WHERE n = 3;
-- => UPDATE 1
SELECT * FROM north;
-- => ERROR:  42501
ALTER TABLE site DETACH PARTITION north;
-- => ERROR:  42501
DROP TABLE north;
-- => ERROR:  42501
RESET ROLE;
DROP TABLE site;
DROP ROLE surveyor;
