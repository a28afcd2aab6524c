CREATE ROLE cc_clerk;
CREATE ROLE cc_owner;
GRANT ALL ON SCHEMA public TO cc_clerk, cc_owner;
CREATE TABLE card (id int CONSTRAINT by_id PRIMARY KEY, holder text, number text CONSTRAINT by_number UNIQUE,
    last text GENERATED ALWAYS AS (right(number, 2)) STORED, note text DEFAULT 'new' CHECK (note <> number));
INSERT INTO card VALUES (1, 'ann', '4111'), (2, 'bob', '5500');
-- => INSERT 0 2
CREATE TABLE guess (number text, holder text);
INSERT INTO guess VALUES ('4111', 'ann');
-- => INSERT 0 1
CREATE VIEW twice AS SELECT id, number AS shown, number AS hidden FROM card;
GRANT SELECT ON guess TO cc_clerk;
GRANT SELECT (id, holder, last), INSERT (id, holder), UPDATE (holder), REFERENCES (id) ON card TO cc_clerk;
GRANT SELECT (id, shown) ON twice TO cc_clerk;
GRANT DELETE (id) ON card TO cc_clerk;
-- => ERROR:  0LP01
GRANT SELECT (missing) ON card TO cc_clerk;
-- => ERROR:  42703
GRANT USAGE (id) ON SCHEMA public TO cc_clerk;
-- => ERROR:  0LP01
ALTER DEFAULT PRIVILEGES GRANT SELECT (id) ON TABLES TO cc_clerk;
-- => ERROR:  0LP01
SELECT attname, attacl FROM pg_attribute WHERE attrelid = 'card'::regclass AND attnum > 0 ORDER BY attnum;
-- => id|{cc_clerk=arx/baton}
-- => holder|{cc_clerk=arw/baton}
-- => number|NULL
-- => last|{cc_clerk=r/baton}
-- => note|NULL
SELECT relacl FROM pg_class WHERE relname = 'card';
-- => NULL
SET ROLE cc_clerk;
SELECT id, holder, last FROM card ORDER BY id;
-- => 1|ann|11
-- => 2|bob|00
SELECT count(*) FROM card;
-- => 2
SELECT holder FROM card WHERE id = 2 FOR UPDATE;
-- => bob
SELECT holder FROM card JOIN guess USING (holder);
-- => ann
SELECT x FROM card c (x, y) WHERE y = 'ann';
-- => 1
SELECT shown FROM twice ORDER BY id;
-- => 4111
-- => 5500
-- Every way to name the number.
SELECT number FROM card;
-- => ERROR:  42501
SELECT * FROM card;
-- => ERROR:  42501
TABLE card;
-- => ERROR:  42501
SELECT card FROM card;
-- => ERROR:  42501
SELECT (card).id FROM card;
-- => ERROR:  42501
SELECT to_jsonb(c.*) FROM card c;
-- => ERROR:  42501
SELECT count(c) FROM card c;
-- => ERROR:  42501
SELECT id FROM card WHERE number = '4111';
-- => ERROR:  42501
SELECT id FROM card ORDER BY number;
-- => ERROR:  42501
SELECT count(*) FROM card GROUP BY number;
-- => ERROR:  42501
SELECT id, number FROM card GROUP BY id;
-- => ERROR:  42501
SELECT DISTINCT ON (number) id FROM card;
-- => ERROR:  42501
SELECT rank() OVER (ORDER BY number) FROM card;
-- => ERROR:  42501
SELECT id FROM card JOIN guess USING (number);
-- => ERROR:  42501
SELECT id FROM guess NATURAL JOIN card;
-- => ERROR:  42501
SELECT j FROM (card CROSS JOIN (SELECT) s) j;
-- => ERROR:  42501
SELECT z FROM card c (x, y, z);
-- => ERROR:  42501
SELECT id FROM card WHERE EXISTS (SELECT FROM guess WHERE guess.number = card.number);
-- => ERROR:  42501
SELECT id FROM card, LATERAL length(number);
-- => ERROR:  42501
SELECT id FROM (SELECT * FROM card) s;
-- => ERROR:  42501
WITH c AS (SELECT id, number FROM card) SELECT id FROM c;
-- => ERROR:  42501
SELECT tableoid FROM card;
-- => ERROR:  42501
SELECT hidden FROM twice;
-- => ERROR:  42501
SELECT * FROM twice;
-- => ERROR:  42501
COPY card TO STDOUT;
-- => ERROR:  42501
COPY card (id, number) TO STDOUT;
-- => ERROR:  42501
CREATE TABLE stolen AS SELECT number FROM card;
-- => ERROR:  42501
CREATE TABLE model (LIKE card);
-- => ERROR:  42501
DO $$ DECLARE it card; BEGIN FOR it IN SELECT * FROM card LOOP END LOOP; END $$;
-- => ERROR:  42501
PREPARE numbers AS SELECT id FROM card WHERE number > '5' ORDER BY number;
EXECUTE numbers;
-- => ERROR:  42501
COPY card (id, holder) TO STDOUT;
-- => 1	ann
-- => 2	bob
-- Writes.
INSERT INTO card VALUES (3, 'cy') RETURNING id;
-- => 3
-- => INSERT 0 1
INSERT INTO card VALUES (4, 'di', '6011');
-- => ERROR:  42501
INSERT INTO card (id, note) VALUES (4, DEFAULT);
-- => ERROR:  42501
INSERT INTO card (id) VALUES (4) RETURNING note;
-- => ERROR:  42501
INSERT INTO card (id) VALUES (4) RETURNING xmax;
-- => ERROR:  42501
INSERT INTO card VALUES (3, 'cyd') ON CONFLICT (id) DO UPDATE SET holder = excluded.holder RETURNING holder;
-- => cyd
-- => INSERT 0 1
INSERT INTO card VALUES (3) ON CONFLICT (id) DO UPDATE SET holder = card.number;
-- => ERROR:  42501
INSERT INTO card VALUES (3) ON CONFLICT (id) DO UPDATE SET note = 'x';
-- => ERROR:  42501
INSERT INTO card VALUES (3) ON CONFLICT (number) DO NOTHING;
-- => ERROR:  42501
INSERT INTO card VALUES (3) ON CONFLICT ON CONSTRAINT by_number DO NOTHING;
-- => ERROR:  42501
INSERT INTO card VALUES (3) ON CONFLICT ON CONSTRAINT by_id DO NOTHING;
-- => INSERT 0 0
UPDATE card SET holder = holder || '!' WHERE id = 1 RETURNING holder;
-- => ann!
-- => UPDATE 1
UPDATE card SET number = '0';
-- => ERROR:  42501
UPDATE card SET (holder, note) = ('a', 'b');
-- => ERROR:  42501
UPDATE card SET holder = number;
-- => ERROR:  42501
UPDATE card SET holder = 'x' WHERE number = '4111';
-- => ERROR:  42501
UPDATE card SET holder = 'x' RETURNING *;
-- => ERROR:  42501
UPDATE card SET holder = 'x' RETURNING tableoid;
-- => ERROR:  42501
DELETE FROM card;
-- => ERROR:  42501
COPY card (id, holder) FROM STDIN;
5	eve
\.
-- => COPY 1
BEGIN;
LOCK card IN ACCESS SHARE MODE;
-- => ERROR:  42501
ROLLBACK;
CREATE TABLE by_key (id int REFERENCES card);
CREATE TABLE by_secret (number text REFERENCES card (number));
-- => ERROR:  42501
CREATE VIEW mine AS SELECT id, holder FROM card;
SELECT has_table_privilege('card', 'SELECT'), has_any_column_privilege('card', 'SELECT'),
    has_column_privilege('card', 'id', 'SELECT'), has_column_privilege('card', 'number', 'SELECT'),
    has_column_privilege('card', 'id', 'SELECT WITH GRANT OPTION');
-- => f|t|t|f|f
SELECT has_column_privilege('card', 'id', 'DELETE');
-- => ERROR:  22023
SELECT column_name FROM information_schema.columns WHERE table_name = 'card' ORDER BY 1;
-- => holder
-- => id
-- => last
SELECT column_name, privilege_type, is_grantable FROM information_schema.column_privileges
    WHERE table_name = 'card' ORDER BY 1, 2;
-- => holder|INSERT|NO
-- => holder|SELECT|NO
-- => holder|UPDATE|NO
-- => id|INSERT|NO
-- => id|REFERENCES|NO
-- => id|SELECT|NO
-- => last|SELECT|NO
RESET ROLE;
-- A view has its owner's columns.
SELECT * FROM mine WHERE id = 2;
-- => 2|bob
REVOKE SELECT (holder) ON card FROM cc_clerk;
SELECT id FROM mine WHERE id = 2;
-- => ERROR:  42501
-- A grant follows its column, and ends with it.
ALTER TABLE card RENAME last TO tail;
SELECT has_column_privilege('cc_clerk', 'card', 'tail', 'SELECT');
-- => t
ALTER TABLE card OWNER TO cc_owner;
SELECT attacl FROM pg_attribute WHERE attrelid = 'card'::regclass AND attname = 'tail';
-- => {cc_clerk=r/cc_owner}
REVOKE SELECT (id) ON card FROM cc_clerk;
ALTER TABLE card DROP tail, ADD tail text;
SELECT has_any_column_privilege('cc_clerk', 'card', 'SELECT'), has_any_column_privilege('cc_clerk', 'card', 'UPDATE');
-- => f|t
REVOKE UPDATE ON card FROM cc_clerk;
SELECT has_any_column_privilege('cc_clerk', 'card', 'UPDATE');
-- => f
-- A partition is reached with its parent's rights.
CREATE TABLE entry (day int, amount int) PARTITION BY LIST (day);
GRANT SELECT (amount) ON entry TO cc_clerk;
CREATE TABLE every_day PARTITION OF entry DEFAULT;
INSERT INTO entry VALUES (1, 10);
-- => INSERT 0 1
SET ROLE cc_clerk;
SELECT sum(amount) FROM entry;
-- => 10
SELECT sum(amount) FROM every_day;
-- => ERROR:  42501
SELECT day FROM entry;
-- => ERROR:  42501
SELECT tableoid::regclass FROM entry;
-- => ERROR:  42501
RESET ROLE;
DROP OWNED BY cc_clerk, cc_owner CASCADE;
DROP ROLE cc_clerk, cc_owner;
