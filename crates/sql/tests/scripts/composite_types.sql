-- Composite types, their arrays, and the row types of tables and views.
CREATE TYPE side AS ENUM ('debit', 'credit');
CREATE TYPE amount AS (value numeric(8, 2), currency char(3));
CREATE TYPE leg AS (account int, side side, amount amount, tags text[]);
CREATE TYPE nothing AS ();
CREATE TYPE amount AS (a int);
-- => ERROR:  42710
CREATE TYPE side AS (a int);
-- => ERROR:  42710
CREATE TABLE amount ();
-- => ERROR:  42P07
CREATE TYPE bad AS (a int, a text);
-- => ERROR:  42701
CREATE TYPE bad AS (a record);
-- => ERROR:  42P16
SELECT * FROM amount;
-- => ERROR:  42809
INSERT INTO amount VALUES (1, 'EUR');
-- => ERROR:  42809
ALTER TABLE amount RENAME TO other;
-- => ERROR:  42809
DROP TABLE amount;
-- => ERROR:  42809
CREATE INDEX ON amount (value);
-- => ERROR:  42809
GRANT SELECT ON amount TO public;
-- => ERROR:  42809

-- Text and casts.
SELECT '(1.005,E)'::amount, ' (,) '::amount, '()'::nothing, ROW(2, 'EURO')::amount, (3, NULL)::amount;
-- => (1.01,"E  ")|(,)|()|(2.00,EUR)|(3.00,)
SELECT '(7,debit,"(1,EUR)","{a,""b c""}")'::leg, '(1,"a""\\")'::amount, '(1,"")'::amount;
-- => (7,debit,"(1.00,EUR)","{a,""b c""}")|(1.00,"a""\\")|(1.00,"   ")
SELECT '{"(1,USD)",NULL}'::amount[], ARRAY[(1, 'a'), NULL]::amount[], '{}'::_amount;
-- => {"(1.00,USD)",NULL}|{"(1.00,\"a  \")",NULL}|{}
SELECT '1,EUR'::amount;
-- => ERROR:  22P02
SELECT '(1)'::amount;
-- => ERROR:  22P02
SELECT '(1,EUR,2)'::amount;
-- => ERROR:  22P02
SELECT '(1,EUR) x'::amount;
-- => ERROR:  22P02
SELECT '(1,"EUR)'::amount;
-- => ERROR:  22P02
SELECT '(1,EURO)'::amount;
-- => ERROR:  22001
SELECT ROW(1)::amount;
-- => ERROR:  42846
SELECT ROW(now(), 'EUR')::amount;
-- => ERROR:  42846
SELECT '(1,EUR)'::amount::leg;
-- => ERROR:  42846
SELECT r::amount, (r::amount)::text::amount, pg_typeof(r::amount), pg_typeof(ARRAY[r::amount])
  FROM (SELECT 5 AS a, 'CHF'::text AS b) r;
-- => (5.00,CHF)|(5.00,CHF)|amount|amount[]
SELECT ('(1,EUR)'::amount).*, currency('(1,EUR)'::amount), (NULL::amount).value;
-- => 1.00|EUR|EUR|NULL
SELECT * FROM CAST('(1,EUR)' AS amount);
-- => 1.00|EUR
SELECT ('(1,EUR)'::amount).nothing;
-- => ERROR:  42703
SELECT '(,)'::amount IS NULL, '(1,)'::amount IS NULL, '(1,)'::amount IS NOT NULL,
  '(1,)'::amount = '(1.00,)'::amount, '(1,)'::amount > '(1,A)'::amount,
  '(,)'::amount IS DISTINCT FROM NULL, coalesce('(,)'::amount, '(1,A)');
-- => t|f|f|t|t|t|(,)
SELECT '(1,EUR)'::amount = '(1,,,)'::leg;
-- => ERROR:  42804

-- Stored, indexed and changed in parts.
CREATE TABLE entry (id int PRIMARY KEY, total amount UNIQUE DEFAULT (0, 'EUR'), legs leg[]);
INSERT INTO entry VALUES
  (1, (10.126, 'EUR'), ARRAY[(1, 'debit', (10, 'EUR'), '{x}'), (2, 'credit', NULL, NULL)]::leg[]),
  (2, '(5,USD)', NULL), (3, DEFAULT, '{}');
-- => INSERT 0 3
INSERT INTO entry VALUES (4, (5, 'USD'));
-- => ERROR:  23505
INSERT INTO entry VALUES (4, (5, 'EURO'));
-- => ERROR:  22001
COPY entry FROM STDIN;
4	(4,GBP)	{"(3,debit,,)"}
5	\N	\N
\.
-- => COPY 2
UPDATE entry SET total.value = (total).value + 0.006, total.currency = 'X' WHERE id IN (2, 5);
-- => UPDATE 2
UPDATE entry SET legs[2].amount.value = 3, legs[1].tags[2] = 'y' WHERE id = 1;
-- => UPDATE 1
UPDATE entry SET total.nothing = 1;
-- => ERROR:  42703
UPDATE entry SET total = NULL, total.value = 1;
-- => ERROR:  42601
SELECT * FROM entry ORDER BY total;
-- => 3|(0.00,EUR)|{}
-- => 4|(4.00,GBP)|{"(3,debit,,)"}
-- => 2|(5.01,"X  ")|NULL
-- => 1|(10.13,EUR)|{"(1,debit,\"(10.00,EUR)\",\"{x,y}\")","(2,credit,\"(3.00,)\",)"}
-- => 5|(,"X  ")|NULL
SELECT id FROM entry WHERE total = '(4,GBP)'::amount;
-- => 4
SELECT id FROM entry WHERE total IS NULL;
SELECT id FROM entry WHERE total IN ('(4,GBP)'::amount, '(0,EUR)'::amount, '(,X)'::amount) ORDER BY 1;
-- => 3
-- => 4
-- => 5
SELECT id FROM entry WHERE total IN (SELECT total FROM entry WHERE id > 3) ORDER BY 1;
-- => 4
-- => 5
SELECT id, l.*, (l.amount).value, legs[1].side FROM entry, unnest(legs) l ORDER BY id, account;
-- => 1|1|debit|(10.00,EUR)|{x,y}|10.00|debit
-- => 1|2|credit|(3.00,)|NULL|3.00|debit
-- => 4|3|debit|NULL|NULL|NULL|debit
SELECT array_agg(DISTINCT total) FROM entry;
-- => {"(0.00,EUR)","(4.00,GBP)","(5.01,\"X  \")","(10.13,EUR)","(,\"X  \")"}
SELECT to_jsonb(e), row_to_json(total), pg_typeof(e) FROM entry e WHERE id = 1;
-- => {"id": 1, "legs": [{"side": "debit", "tags": ["x", "y"], "amount": {"value": 10.00, "currency": "EUR"}, "account": 1}, {"side": "credit", "tags": null, "amount": {"value": 3.00, "currency": null}, "account": 2}], "total": {"value": 10.13, "currency": "EUR"}}|{"value":10.13,"currency":"EUR"}|entry
SELECT jsonb_populate_record(NULL::entry, to_jsonb(e)) = e FROM entry e ORDER BY id;
-- => t
-- => t
-- => t
-- => t
-- => t
SELECT * FROM json_populate_record((9, (1, 'EUR'), NULL)::entry, '{"total": {"value": 2}, "x": 1}');
-- => 9|(2.00,EUR)|NULL
SELECT * FROM jsonb_populate_recordset(NULL::amount, '[{"value": 1.239}, {"currency": "EUR"}]');
-- => 1.24|NULL
-- => NULL|EUR
SELECT jsonb_populate_record(NULL::amount, '[1]');
-- => ERROR:  22023

-- Routines take and give them.
CREATE FUNCTION entries() RETURNS SETOF entry LANGUAGE sql STABLE AS 'SELECT * FROM entry';
CREATE FUNCTION doubled(e entry) RETURNS amount LANGUAGE plpgsql AS $$
DECLARE a entry.total%TYPE := e.total; other entry%ROWTYPE;
BEGIN
  other := e;
  a.value := (other.total).value * 2.0001;
  RETURN a;
END $$;
SELECT id, doubled(e), (doubled(e)).currency FROM entries() e WHERE id < 3 ORDER BY id;
-- => 1|(20.26,EUR)|EUR
-- => 2|(10.02,"X  ")|X
SELECT doubled(e), doubled(ROW(1, (2, 'A'), NULL)), doubled('(1,"(3,B)",)') FROM entry e WHERE id = 1;
-- => (20.26,EUR)|(4.00,"A  ")|(6.00,"B  ")
CREATE VIEW listed AS SELECT DISTINCT *, 1 AS one FROM entries();

-- Stored values follow a change of their type.
CREATE TABLE history (was entry, n serial);
INSERT INTO history SELECT e FROM entry e WHERE id = 1;
-- => INSERT 0 1
ALTER TABLE entry ADD note text;
SELECT * FROM listed WHERE id = 2;
-- => 2|(5.01,"X  ")|NULL|1
ALTER TABLE entry ALTER total DROP DEFAULT;
ALTER TYPE amount RENAME ATTRIBUTE value TO units;
ALTER TYPE amount ADD ATTRIBUTE rate int, DROP ATTRIBUTE currency, DROP ATTRIBUTE IF EXISTS x;
SELECT to_json(was), (was).total.units FROM history;
-- => {"id":1,"total":{"units":10.13,"rate":null},"legs":[{"account":1,"side":"debit","amount":{"units":10.00,"rate":null},"tags":["x","y"]},{"account":2,"side":"credit","amount":{"units":3.00,"rate":null},"tags":null}],"note":null}|10.13
SELECT id FROM entry WHERE total = '(4,)'::amount;
-- => 4
BEGIN;
ALTER TYPE leg DROP ATTRIBUTE account;
SELECT legs FROM entry WHERE id = 1;
-- => {"(debit,\"(10.00,)\",\"{x,y}\")","(credit,\"(3.00,)\",)"}
ROLLBACK;
SELECT legs FROM entry WHERE id = 1;
-- => {"(1,debit,\"(10.00,)\",\"{x,y}\")","(2,credit,\"(3.00,)\",)"}
ALTER TYPE amount ALTER ATTRIBUTE rate TYPE text;
-- => ERROR:  0A000
ALTER TYPE amount ADD ATTRIBUTE inner_leg leg;
-- => ERROR:  42P16
ALTER TABLE entry ADD self entry[];
-- => ERROR:  42P16
ALTER TYPE amount RENAME ATTRIBUTE rate TO units;
-- => ERROR:  42701
ALTER TYPE amount ADD VALUE 'x';
-- => ERROR:  42809
ALTER TYPE entry RENAME TO other;
-- => ERROR:  42809
ALTER TYPE nothing ADD ATTRIBUTE a int;
ALTER TYPE nothing ALTER ATTRIBUTE a SET DATA TYPE varchar(3) COLLATE "C";

-- The catalogs.
CREATE SCHEMA books;
ALTER TYPE amount RENAME TO "Sum";
ALTER TYPE "Sum" SET SCHEMA books;
COMMENT ON TYPE leg IS 'half';
COMMENT ON COLUMN leg.side IS 'which';
SELECT t.oid::regtype, typtype, typcategory, typarray::regtype, relkind, pg_type_is_visible(t.oid),
  obj_description(t.oid, 'pg_type'), col_description(c.oid, 2), typinput
  FROM pg_type t JOIN pg_class c ON (c.oid, c.reltype) = (typrelid, t.oid)
  WHERE typnamespace IN ('public'::regnamespace, 'books'::regnamespace) ORDER BY c.oid;
-- => books."Sum"|c|C|books."Sum"[]|c|f|NULL|NULL|record_in
-- => leg|c|C|leg[]|c|t|half|which|record_in
-- => nothing|c|C|nothing[]|c|t|NULL|NULL|record_in
-- => entry|c|C|entry[]|r|t|NULL|NULL|record_in
-- => listed|c|C|listed[]|v|t|NULL|NULL|record_in
-- => history|c|C|history[]|r|t|NULL|NULL|record_in
SELECT attname, format_type(atttypid, atttypmod) FROM pg_attribute
  WHERE attrelid IN ('leg'::regclass, 'entry'::regclass) AND attnum > 0 ORDER BY attrelid, attnum;
-- => account|integer
-- => side|side
-- => amount|books."Sum"
-- => tags|text[]
-- => id|integer
-- => total|books."Sum"
-- => legs|leg[]
-- => note|text
SELECT 'entry[]'::regtype, to_regtype('books."Sum"'), 'doubled(entry)'::regprocedure;
-- => entry[]|books."Sum"|doubled(entry)
SELECT udt_name, attribute_name, ordinal_position, data_type, attribute_udt_name, numeric_scale
  FROM information_schema.attributes ORDER BY 1, 3;
-- => Sum|units|1|numeric|numeric|2
-- => Sum|rate|3|integer|int4|0
-- => leg|account|1|integer|int4|0
-- => leg|side|2|USER-DEFINED|side|NULL
-- => leg|amount|3|USER-DEFINED|Sum|NULL
-- => leg|tags|4|ARRAY|_text|NULL
-- => nothing|a|1|character varying|varchar|NULL
SELECT table_name FROM information_schema.tables WHERE table_schema = 'public' ORDER BY 1;
-- => entry
-- => history
-- => listed

-- What needs a type goes with it.
DROP TYPE entry;
-- => ERROR:  2BP01
DROP TYPE books."Sum";
-- => ERROR:  2BP01
DROP TYPE side CASCADE;
SELECT was FROM history;
-- => (1,"(10.13,)","{""(1,\\""(10.00,)\\"",\\""{x,y}\\"")"",""(2,\\""(3.00,)\\"",)""}",)
DROP SCHEMA books CASCADE;
SELECT was, to_regproc('doubled'), to_regclass('listed') FROM history;
-- => (1,"{""(1,\\""{x,y}\\"")"",""(2,)""}",)|NULL|NULL
DROP TABLE entry;
-- => ERROR:  2BP01
DROP TABLE entry CASCADE;
SELECT *, to_regproc('entries') FROM history;
-- => 1|NULL
DROP TYPE IF EXISTS leg, nothing, amount;

-- An array type gives way to a type or a table of its name, and to the arrays before it.
CREATE TABLE twin (id int);
CREATE TABLE _twin (id int);
CREATE TYPE ___twin AS ENUM ('old');
SELECT e.typname, a.typname, a.typname::text::regtype FROM pg_type e JOIN pg_type a ON a.oid = e.typarray WHERE e.typname ~ '^_*twin$' ORDER BY length(e.typname);
-- => twin|__twin|twin[]
-- => _twin|____twin|_twin[]
-- => ___twin|_____twin|___twin[]
SELECT pg_typeof(NULL::__twin), pg_typeof(NULL::____twin), pg_typeof(NULL::_twin), to_regtype('______twin');
-- => twin[]|_twin[]|_twin|NULL
