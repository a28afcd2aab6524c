-- A division stays numeric when its column becomes an integer.
CREATE TABLE payout (amount numeric, parts int, CHECK (amount / 1000 <= 5), CHECK (parts > 0 AND amount / parts <= 2500));
CREATE UNIQUE INDEX ON payout ((payout.amount / 1000));
INSERT INTO payout VALUES (1200, 1);
-- => INSERT 0 1
ALTER TABLE payout ALTER amount TYPE bigint, ALTER parts TYPE bigint;
INSERT INTO payout VALUES (5999, 9);
-- => ERROR:  23514
INSERT INTO payout VALUES (5000, 2);
-- => INSERT 0 1
INSERT INTO payout VALUES (1700, 1);
-- => INSERT 0 1
INSERT INTO payout VALUES (1200, 1);
-- => ERROR:  23505
ALTER TABLE payout RENAME amount TO cents;
ALTER TABLE payout ALTER cents TYPE int;
INSERT INTO payout VALUES (5001, 9);
-- => ERROR:  23514
INSERT INTO payout VALUES (1701, 1);
-- => INSERT 0 1
CREATE TABLE share (a float8[], b float8, c numeric, CHECK (a[1] / 2 <= 1), CHECK (coalesce(b, 0) / 2 <= 1));
CREATE UNIQUE INDEX ON share (b) WHERE c / 10 > 1 AND 'x' <> 'y';
ALTER TABLE share ALTER a TYPE int[], ALTER b TYPE int, ALTER c TYPE int;
INSERT INTO share VALUES ('{3}', 1, 1);
-- => ERROR:  23514
INSERT INTO share VALUES ('{2}', 3, 1);
-- => ERROR:  23514
INSERT INTO share VALUES ('{2}', 2, 15), ('{2}', 2, 15);
-- => ERROR:  23505
INSERT INTO share VALUES ('{2}', 2, 10), ('{2}', 2, 10);
-- => INSERT 0 2
-- It follows a column that gets wider, and one whose operands were all of its own type.
CREATE TABLE wide (a int CHECK (a / 1000 <= 5), b numeric, c numeric, CHECK (b / c <= 1));
ALTER TABLE wide ALTER a TYPE numeric, ALTER b TYPE int, ALTER c TYPE int;
INSERT INTO wide VALUES (5999, 1, 1);
-- => ERROR:  23514
INSERT INTO wide VALUES (0.5, 3, 2);
-- => INSERT 0 1
-- An index that needs no cast is still the arbiter that it was.
CREATE TABLE plain (a numeric);
CREATE UNIQUE INDEX ON plain (abs(a));
ALTER TABLE plain ALTER a TYPE bigint;
INSERT INTO plain VALUES (1), (1) ON CONFLICT (abs(a)) DO NOTHING;
-- => INSERT 0 1
-- A column that was read as another type still is.
CREATE TYPE state AS ENUM ('open', 'paid', 'void');
CREATE TABLE invoice (state varchar(8) CHECK (state IN ('open', 'paid')), code varchar(8) CHECK (code IS NULL OR length(code) = 3), token varchar(36));
CREATE UNIQUE INDEX ON invoice (lower(token));
INSERT INTO invoice VALUES ('open', '123', '00000000-0000-0000-0000-000000000001');
-- => INSERT 0 1
ALTER TABLE invoice ALTER state TYPE state USING state::state;
ALTER TABLE invoice ALTER code TYPE int USING code::int;
ALTER TABLE invoice ALTER token TYPE uuid USING token::uuid;
INSERT INTO invoice VALUES ('void', 123, NULL);
-- => ERROR:  23514
INSERT INTO invoice VALUES ('paid', 1234, NULL);
-- => ERROR:  23514
INSERT INTO invoice VALUES ('paid', 321, '00000000-0000-0000-0000-000000000001');
-- => ERROR:  23505
INSERT INTO invoice VALUES ('paid', 321, NULL);
-- => INSERT 0 1
CREATE TABLE span (low varchar, high varchar, n int CHECK (n * 0.5 < 2), c char(3) CHECK (upper(c) <> '1'), CHECK (low <= high));
ALTER TABLE span ALTER low TYPE int USING low::int, ALTER high TYPE int USING high::int, ALTER n TYPE text, ALTER c TYPE int USING c::int;
INSERT INTO span VALUES (10, 9, '3.5', 2);
-- => INSERT 0 1
INSERT INTO span VALUES (9, 10, '1', 2);
-- => ERROR:  23514
INSERT INTO span VALUES (1, 1, '4', 2);
-- => ERROR:  23514
INSERT INTO span VALUES (1, 1, '1', 1);
-- => ERROR:  23514
-- One that was read as its own type is not.
CREATE TABLE exact (a text CHECK (length(a) = 3), b int CHECK (b > 0));
ALTER TABLE exact ALTER a TYPE int USING a::int;
-- => ERROR:  42883
ALTER TABLE exact ALTER b TYPE text;
-- => ERROR:  42883

-- A small integer that was widened, a real beside a converted operand, and a varchar that nothing converted.
CREATE TABLE widened (a smallint CHECK (coalesce(a, 0) / 2 > 0), b smallint CHECK (b % 100000 / 2 > 0));
ALTER TABLE widened ALTER a TYPE numeric, ALTER b TYPE numeric;
INSERT INTO widened VALUES (1, 2);
-- => ERROR:  23514
INSERT INTO widened VALUES (2, 1);
-- => ERROR:  23514
INSERT INTO widened VALUES (2, 2);
-- => INSERT 0 1
CREATE TABLE inexact (a real, b numeric, CHECK (a / b > 1));
ALTER TABLE inexact ALTER a TYPE numeric;
INSERT INTO inexact VALUES (0.1, 0.1);
-- => ERROR:  23514
CREATE TABLE padded (a varchar(4) CHECK (concat(a, 'x') = 'ax'));
ALTER TABLE padded ALTER a TYPE char(4);
INSERT INTO padded VALUES ('a');
-- => ERROR:  23514

-- A check or a partial index compares as it did before its column changed between char, varchar and text.
-- Trailing spaces count in a comparison of text, and not in one of char.
CREATE TABLE refund (state char(6) CHECK (state NOT IN ('void', 'held')));
ALTER TABLE refund ALTER state TYPE varchar(10);
INSERT INTO refund VALUES ('void  ');
-- => ERROR:  23514
SELECT count(*) FROM refund;
-- => 0
CREATE TABLE charge (reference int, state char(6));
CREATE UNIQUE INDEX ON charge (reference) WHERE state IN ('open', 'paid');
ALTER TABLE charge ALTER state TYPE varchar(10);
INSERT INTO charge VALUES (1, 'paid');
-- => INSERT 0 1
INSERT INTO charge VALUES (1, 'paid  ');
-- => ERROR:  23505
SELECT count(*) FROM charge;
-- => 1
CREATE TABLE transfer (payer varchar(8), payee char(8), CHECK (payer <> payee));
ALTER TABLE transfer ALTER payer TYPE text;
INSERT INTO transfer VALUES ('ann ', 'ann');
-- => ERROR:  23514
SELECT count(*) FROM transfer;
-- => 0
CREATE TABLE mixed (payer varchar(8), payee char(8), CHECK (payer <> payee AND payer <> 'bob'));
ALTER TABLE mixed ALTER payer TYPE text;
INSERT INTO mixed VALUES ('ann ', 'ann');
-- => ERROR:  23514
INSERT INTO mixed VALUES ('bob ', 'ann');
-- => INSERT 0 1
CREATE TABLE spaced (payer text, payee varchar(8), CHECK (payer <> payee));
ALTER TABLE spaced ALTER payer TYPE char(3);
INSERT INTO spaced VALUES ('ann', 'ann ');
-- => INSERT 0 1

-- A serial column can become any type that its sequence's values can be assigned to.
CREATE TABLE numbered (id serial PRIMARY KEY, fee serial, amount int);
INSERT INTO numbered (amount) VALUES (5);
-- => INSERT 0 1
ALTER TABLE numbered ALTER id TYPE varchar(64), ALTER fee TYPE numeric(20, 2);
INSERT INTO numbered (amount) VALUES (6), (7);
-- => INSERT 0 2
COPY numbered (amount) FROM STDIN;
8
\.
-- => COPY 1
SELECT id, pg_typeof(id), fee, amount FROM numbered ORDER BY amount;
-- => 1|character varying|1.00|5
-- => 2|character varying|2.00|6
-- => 3|character varying|3.00|7
-- => 4|character varying|4.00|8
SELECT column_default FROM information_schema.columns WHERE table_name = 'numbered' AND column_name = 'id';
-- => nextval('numbered_id_seq'::regclass)
ALTER TABLE numbered ALTER id TYPE uuid USING NULL;
-- => ERROR:  42804

-- The other operand keeps its cast too, whatever it is.
CREATE TABLE coded (a char(6), b varchar(8), CHECK (a = b), CHECK (coalesce(b, 'x') = a));
CREATE UNIQUE INDEX ON coded ((1)) WHERE a = b::varchar;
ALTER TABLE coded ALTER a TYPE text;
INSERT INTO coded VALUES ('x ', 'x');
-- => ERROR:  23514
INSERT INTO coded VALUES ('x ', NULL);
-- => ERROR:  23514
INSERT INTO coded VALUES ('x', 'x ');
-- => INSERT 0 1
INSERT INTO coded VALUES ('y', 'y ');
-- => ERROR:  23505

-- The comparisons of a CASE keep none.
CREATE TABLE branched (a text, b varchar(8), CHECK (CASE a WHEN b THEN true ELSE false END));
ALTER TABLE branched ALTER a TYPE char(4);
INSERT INTO branched VALUES ('x', 'x ');
-- => INSERT 0 1
