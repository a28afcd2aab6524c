-- Domains: their checks wherever a value becomes one, their defaults, and their changes.
CREATE DOMAIN cents AS bigint DEFAULT 0 NOT NULL CHECK (VALUE >= 0);
CREATE DOMAIN small cents CONSTRAINT a_limit CHECK (VALUE BETWEEN 0 AND 99) CHECK (VALUE <> 13);
CREATE DOMAIN code AS varchar(3) COLLATE "C" CHECK (VALUE = ANY (ARRAY[upper(VALUE), 'x']));
CREATE DOMAIN codes AS code[] CHECK (cardinality(VALUE) < 3);
CREATE TYPE price AS (n cents, unit code);
CREATE DOMAIN euros AS price CHECK ((VALUE).unit = 'EUR');
CREATE DOMAIN cents AS int;
-- => ERROR:  42710
CREATE TABLE cents ();
-- => ERROR:  42710
CREATE TABLE bad (id cents GENERATED ALWAYS AS IDENTITY);
-- => ERROR:  22023
CREATE DOMAIN bad AS record;
-- => ERROR:  42804
CREATE DOMAIN bad AS int DEFAULT now();
-- => ERROR:  42804
CREATE DOMAIN bad AS int CHECK (other > 0);
-- => ERROR:  42703
CREATE DOMAIN bad AS int CHECK (VALUE);
-- => ERROR:  42804
CREATE DOMAIN bad AS int CHECK (VALUE IN (SELECT 1));
-- => ERROR:  0A000
CREATE DOMAIN bad AS int CONSTRAINT c CHECK (true) CONSTRAINT c CHECK (true);
-- => ERROR:  42710
SELECT 5::cents, '7'::small, 'EURO'::code, NULL::code, cents('2'), '{A,x}'::codes, (1, 'EUR')::euros;
-- => 5|7|EUR|NULL|2|{A,x}|(1,EUR)
SELECT pg_typeof(5::cents), pg_typeof(5::cents + 1), pg_typeof(ARRAY[1::small]), pg_typeof(1::small::int8),
  pg_typeof(('{A}'::codes)[1]), pg_typeof(coalesce(1::cents, 2::cents)), pg_typeof(('(1,A)'::price).n);
-- => cents|bigint|small[]|bigint|code|cents|cents
SELECT (-1)::cents;
-- => ERROR:  23514
SELECT NULL::small;
-- => ERROR:  23502
SELECT 13::small;
-- => ERROR:  23514
SELECT 100::cents::small;
-- => ERROR:  23514
SELECT 1::cents(2);
-- => ERROR:  42601
SELECT '{A,b}'::code[];
-- => ERROR:  23514
SELECT '{A,B,C}'::codes;
-- => ERROR:  23514
SELECT '{1,NULL}'::cents[];
-- => ERROR:  23502
SELECT '(-1,A)'::price;
-- => ERROR:  23514
SELECT (1, 'a')::price;
-- => ERROR:  23514
SELECT '{"(,A)"}'::price[];
-- => ERROR:  23502
SELECT (1, 'USD')::euros;
-- => ERROR:  23514
SELECT jsonb_populate_record(NULL::price, '{"n": -1}');
-- => ERROR:  23514
SELECT * FROM jsonb_to_record('{"p": {"n": -1}}') AS r (p price);
-- => ERROR:  23514
SELECT (-1)::cents WHERE false;

CREATE TABLE wallet (id small PRIMARY KEY, balance cents, unit code DEFAULT 'EUR', more codes, fee euros);
INSERT INTO wallet (id) VALUES (1), (2);
-- => INSERT 0 2
INSERT INTO wallet VALUES (3, -1);
-- => ERROR:  23514
INSERT INTO wallet VALUES (3, NULL);
-- => ERROR:  23502
INSERT INTO wallet VALUES (3, 1, 'EURO');
-- => ERROR:  22001
INSERT INTO wallet SELECT n FROM generate_series(10, 14) n;
-- => ERROR:  23514
INSERT INTO wallet VALUES (1) ON CONFLICT (id) DO UPDATE SET balance = wallet.balance - 1;
-- => ERROR:  23514
UPDATE wallet SET balance = balance - 1 WHERE id = 1;
-- => ERROR:  23514
UPDATE wallet SET balance = balance + 5, more[1] = 'A', fee.n = 1, fee.unit = 'EUR' WHERE id = 1;
-- => UPDATE 1
UPDATE wallet SET more[2] = 'b';
-- => ERROR:  23514
UPDATE wallet SET more[3] = 'B' WHERE id = 1;
-- => ERROR:  23514
UPDATE wallet SET fee.unit = 'USD' WHERE id = 1;
-- => ERROR:  23514
UPDATE wallet SET fee.n = -1 WHERE id = 1;
-- => ERROR:  23514
COPY wallet (id, more) FROM STDIN;
3	{A}
\.
-- => COPY 1
COPY wallet (id, more) FROM STDIN;
4	{a}
\.
-- => ERROR:  23514
COPY wallet (id, balance) FROM STDIN;
4	\N
\.
-- => ERROR:  23502
SELECT * FROM wallet ORDER BY id;
-- => 1|5|EUR|{A}|(1,EUR)
-- => 2|0|EUR|NULL|NULL
-- => 3|0|EUR|{A}|NULL
PREPARE typed (small) AS SELECT $1 + 1;
EXECUTE typed (5);
-- => 6
EXECUTE typed (13);
-- => ERROR:  23514
CREATE TABLE card (wallet small REFERENCES wallet ON DELETE SET NULL, n cents DEFAULT NULL,
  twice small GENERATED ALWAYS AS (n * 2) STORED);
INSERT INTO card VALUES (2);
-- => ERROR:  23502
INSERT INTO card VALUES (2, 50);
-- => ERROR:  23514
INSERT INTO card VALUES (2, 5);
-- => INSERT 0 1
DELETE FROM wallet WHERE id = 2;
-- => ERROR:  23502
CREATE TABLE copied AS SELECT id, balance + 1 AS plain, unit FROM wallet;
-- => SELECT 3
CREATE VIEW seen AS SELECT w.* FROM (SELECT id, more FROM wallet) w;
CREATE TABLE alike (LIKE wallet);
INSERT INTO copied VALUES (13);
-- => ERROR:  23514
INSERT INTO alike VALUES (13);
-- => ERROR:  23514
CREATE DOMAIN needed AS text NOT NULL;
ALTER TABLE alike ADD note needed;
ALTER TABLE copied ADD note needed;
-- => ERROR:  23502
ALTER TABLE copied ADD extra cents;
ALTER TABLE copied ALTER plain TYPE small USING plain + 7;
-- => ERROR:  23514
ALTER TABLE copied ALTER plain TYPE small, ALTER id TYPE bigint;
INSERT INTO copied VALUES (13) RETURNING *;
-- => 13|0|NULL|0
-- => INSERT 0 1
ALTER TABLE copied ALTER id TYPE small;
-- => ERROR:  23514

-- In routines.
CREATE FUNCTION is_even(int) RETURNS boolean IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN $1 % 2 = 0; END';
CREATE DOMAIN even AS int CHECK (is_even(VALUE));
SELECT 2::even;
-- => 2
SELECT '{2,NULL,4}'::even[];
-- => {2,NULL,4}
SELECT '{2,3,4}'::even[];
-- => ERROR:  23514
SELECT 3::even;
-- => ERROR:  23514
CREATE FUNCTION less(a cents, b int) RETURNS small LANGUAGE plpgsql AS $$
DECLARE rest cents := a;
BEGIN
  rest := rest - b;
  RETURN rest;
END $$;
SELECT less(5, 1), pg_typeof(less(5, 1));
-- => 4|small
SELECT less(-1, -5);
-- => ERROR:  23514
SELECT less(5, 6);
-- => ERROR:  23514
SELECT less(14, 1);
-- => ERROR:  23514
CREATE FUNCTION plain(int) RETURNS small LANGUAGE sql AS 'SELECT $1';
SELECT plain(13);
-- => ERROR:  23514
CREATE FUNCTION pair(int, OUT a small, OUT b int) LANGUAGE sql AS 'SELECT $1, 1';
SELECT pair(13);
-- => ERROR:  23514
CREATE FUNCTION priced(int) RETURNS SETOF price LANGUAGE sql AS $$ SELECT $1::bigint, 'A'::varchar $$;
SELECT priced(-1);
-- => ERROR:  23514
DO 'DECLARE n needed; BEGIN END';
-- => ERROR:  23502
DO $$ DECLARE p price; BEGIN p := '(1,a)'; END $$;
-- => ERROR:  23514
DO $$ DECLARE c code[]; BEGIN c[1] := 'a'; END $$;
-- => ERROR:  23514
CREATE FUNCTION overdraw() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.extra := -1; RETURN NEW; END';
CREATE TRIGGER overdraw BEFORE UPDATE ON copied FOR EACH ROW EXECUTE FUNCTION overdraw();
UPDATE copied SET plain = 1;
-- => ERROR:  23514
CREATE FUNCTION which(bigint) RETURNS text LANGUAGE sql AS $$ SELECT 'bigint' $$;
CREATE FUNCTION which(cents) RETURNS text LANGUAGE sql AS $$ SELECT 'cents' $$;
SELECT which(balance), which(balance + 1) FROM wallet WHERE id = 1;
-- => cents|bigint

-- A new rule must hold for the stored values, and a plan that was made before it obeys it.
PREPARE top_up AS UPDATE wallet SET balance = 77 WHERE id = 3;
ALTER DOMAIN cents ADD CHECK (VALUE <> 3);
-- => ERROR:  0A000
ALTER DOMAIN cents ADD CONSTRAINT unlucky CHECK (VALUE <> 77) NOT VALID;
EXECUTE top_up;
-- => ERROR:  23514
ALTER DOMAIN cents DROP CONSTRAINT unlucky;
EXECUTE top_up;
-- => UPDATE 1
DROP TYPE price CASCADE;
ALTER DOMAIN cents ADD CHECK (VALUE <> 3);
-- => ERROR:  23514
ALTER DOMAIN cents ADD CHECK (VALUE <> 77) NOT VALID;
ALTER DOMAIN cents VALIDATE CONSTRAINT cents_check1;
-- => ERROR:  23514
UPDATE wallet SET balance = balance;
-- => UPDATE 3
UPDATE wallet SET balance = DEFAULT WHERE id = 3;
-- => UPDATE 1
ALTER DOMAIN cents RENAME CONSTRAINT cents_check1 TO cents_check;
-- => ERROR:  42710
ALTER DOMAIN cents RENAME CONSTRAINT cents_check1 TO unlucky;
ALTER DOMAIN cents VALIDATE CONSTRAINT unlucky;
ALTER DOMAIN cents DROP CONSTRAINT nothing;
-- => ERROR:  42704
ALTER DOMAIN cents DROP NOT NULL;
ALTER DOMAIN cents DROP DEFAULT;
INSERT INTO wallet DEFAULT VALUES RETURNING *;
-- => 0|NULL|EUR|NULL
-- => INSERT 0 1
ALTER DOMAIN cents SET NOT NULL;
-- => ERROR:  23502
ALTER DOMAIN cents SET DEFAULT 4;
ALTER DOMAIN code SET NOT NULL;
-- => ERROR:  0A000
CREATE SCHEMA units;
ALTER DOMAIN code RENAME TO "Code";
ALTER TYPE "Code" SET SCHEMA units;
COMMENT ON DOMAIN small IS 'little';
CREATE TYPE mood AS ENUM ();
DROP DOMAIN mood;
-- => ERROR:  42809
ALTER DOMAIN mood SET NOT NULL;
-- => ERROR:  42809

SELECT oid::regtype, format_type(typbasetype, typtypmod), typnotnull, typdefault, typcategory, typlen,
  typarray::regtype, typndims, typcollation, obj_description(oid, 'pg_type')
  FROM pg_type WHERE typtype = 'd' AND oid > 16383 ORDER BY pg_type.oid;
-- => cents|bigint|f|4|N|8|cents[]|0|0|NULL
-- => small|cents|f|0|N|8|small[]|0|0|little
-- => units."Code"|character varying(3)|f|NULL|S|-1|units."Code"[]|0|950|NULL
-- => codes|units."Code"[]|f|NULL|A|-1|codes[]|1|950|NULL
-- => needed|text|t|NULL|S|-1|needed[]|0|100|NULL
-- => even|integer|f|NULL|N|4|even[]|0|0|NULL
SELECT conname, convalidated, pg_get_constraintdef(oid) FROM pg_constraint
  WHERE contypid IN ('cents'::regtype, 'even'::regtype) ORDER BY 1;
-- => cents_check|t|CHECK ((VALUE >= 0))
-- => even_check|t|CHECK (is_even(VALUE))
-- => unlucky|t|CHECK ((VALUE <> 77))
SELECT attname, format_type(atttypid, atttypmod), attcollation FROM pg_attribute
  WHERE attrelid IN ('seen'::regclass, 'copied'::regclass) AND attnum > 0 ORDER BY attrelid, attnum;
-- => id|bigint|0
-- => plain|small|0
-- => unit|units."Code"|950
-- => extra|cents|0
-- => id|small|0
-- => more|codes|950
SELECT column_name, data_type, udt_name, domain_name, character_maximum_length, is_nullable
  FROM information_schema.columns WHERE table_name = 'alike' ORDER BY ordinal_position;
-- => id|USER-DEFINED|cents|small|NULL|NO
-- => balance|bigint|int8|cents|NULL|YES
-- => unit|character varying|varchar|Code|3|YES
-- => more|ARRAY|_Code|codes|NULL|YES
-- => note|text|text|needed|NULL|NO
SELECT domain_name, data_type, udt_name, domain_default FROM information_schema.domains
  WHERE domain_schema = 'public' AND domain_name <> 'codes' ORDER BY 1;
-- => cents|bigint|int8|4
-- => even|integer|int4|NULL
-- => needed|text|text|NULL
-- => small|USER-DEFINED|cents|0
SELECT domain_name, count(*) FROM information_schema.domain_constraints
  WHERE domain_schema = 'public' GROUP BY 1 ORDER BY 1;
-- => cents|2
-- => codes|1
-- => even|1
-- => small|2
SELECT table_name, column_name FROM information_schema.column_domain_usage
  WHERE domain_name = 'cents' ORDER BY 1;
-- => alike|balance
-- => card|n
-- => copied|extra
-- => wallet|balance

DROP FUNCTION is_even;
-- => ERROR:  2BP01
DROP FUNCTION is_even CASCADE;
SELECT 3::even;
-- => 3
DROP DOMAIN cents;
-- => ERROR:  2BP01
DROP SCHEMA units CASCADE;
DROP DOMAIN IF EXISTS small, even, nothing CASCADE;
SELECT * FROM wallet ORDER BY 1;
-- => 0
-- => 0
-- => 5
-- => NULL
SELECT to_regtype('codes'), to_regproc('less'), to_regclass('seen');
-- => NULL|NULL|NULL

-- A literal in a stored definition obeys the domains of its fields.
CREATE DOMAIN above_zero AS int CHECK (VALUE > 0);
CREATE TYPE boxed AS (n above_zero);
CREATE TABLE boxes (k int, good boxed DEFAULT '(1)');
INSERT INTO boxes VALUES (1) RETURNING good;
-- => (1)
-- => INSERT 0 1
ALTER TABLE boxes ADD bad boxed DEFAULT '(-1)';
-- => ERROR:  23514
DO $$ BEGIN ALTER TABLE boxes ALTER good SET DEFAULT '(-1)'; INSERT INTO boxes VALUES (2); END $$;
-- => ERROR:  23514
DO $$ BEGIN CREATE VIEW bad_boxes AS SELECT '{(-1)}'::boxed[] AS many; UPDATE boxes SET good = many[1] FROM bad_boxes; END $$;
-- => ERROR:  23514
SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef WHERE adrelid = 'boxes'::regclass;
-- => '(1)'::boxed
