-- A value gets its domain's modifier and rules on every way in, and keeps the domain on every way through.
CREATE DOMAIN code AS varchar(3);
CREATE DOMAIN cents AS numeric(10, 2) CHECK (VALUE >= 0);
CREATE DOMAIN days AS interval day;
CREATE TABLE t (k int, code code, amount cents, grace days, codes code[], parts cents[], steps days[], plain interval day[]);
INSERT INTO t VALUES (1, 'EUR', 1.239, '30', '{EUR}', '{1.239}', '{30}', '{30}');
-- => INSERT 0 1
COPY t (k, grace, steps, plain) FROM STDIN;
2	30	{30}	{30}
\.
-- => COPY 1
SELECT * FROM t ORDER BY k;
-- => 1|EUR|1.24|30 days|{EUR}|{1.24}|{"30 days"}|{00:00:00}
-- => 2|NULL|NULL|30 days|NULL|NULL|{"30 days"}|{"30 days"}
DELETE FROM t WHERE k = 2;
-- => DELETE 1

-- Literals. Only a cast of a whole value cuts it short.
SELECT 'EURO'::code, ARRAY['EURO']::code[], '{EURO}'::varchar(3)[], '{EURO}'::text[]::code[];
-- => EUR|{EUR}|{EUR}|{EUR}
SELECT '{EURO}'::code[];
-- => ERROR:  22001
SELECT '{30}'::days[], ARRAY['30']::days[], ARRAY['30']::interval day[], ('(1,,,30,,,{30},{30})'::t).*;
-- => {"30 days"}|{"30 days"}|{"30 days"}|1|NULL|NULL|30 days|NULL|NULL|{"30 days"}|{"30 days"}
CREATE FUNCTION spans(one days, VARIADIC more days[]) RETURNS text LANGUAGE sql AS 'SELECT one || more::text';
SELECT spans('30', '31', '32');
-- => 30 days{"31 days","32 days"}

-- Parameters that are declared, cast or inferred.
PREPARE declared (code, cents, days, cents[], days[]) AS SELECT $1, $2, $3, $4, $5;
EXECUTE declared('EUR', 1.239, '30', '{0.005}', '{30}');
-- => EUR|1.24|30 days|{0.01}|{"30 days"}
EXECUTE declared('EURO', 1, '1', '{}', '{}');
-- => ERROR:  22001
PREPARE casts AS SELECT $1::code, $2::cents, $2 * 100, $3::code[], ARRAY[$4]::code[];
EXECUTE casts('EUR', 1.005, '{EUR}', 'EUR');
-- => EUR|1.01|101.00|{EUR}|{EUR}
EXECUTE casts('EURO', 1, '{EUR}', 'EUR');
-- => ERROR:  22001
EXECUTE casts('EUR', 1, '{EURO}', 'EUR');
-- => ERROR:  22001
EXECUTE casts('EUR', 1, '{EUR}', 'EURO');
-- => ERROR:  22001
PREPARE inferred AS INSERT INTO t (k, amount, grace) VALUES (3, $1, $2) RETURNING amount, 100 - $1, grace;
EXECUTE inferred(1.005, '30');
-- => 1.01|98.99|30 days
-- => INSERT 0 1
PREPARE explained (code) AS INSERT INTO t (k, code) VALUES (3, $1::varchar(3));
EXPLAIN ANALYZE EXECUTE explained('EURO');
-- => ERROR:  22001
DELETE FROM t WHERE k = 3;
-- => DELETE 1

-- Polymorphic functions and operators.
SELECT array_position(parts, '1.239'), parts @> '{1.239}', parts = '{1.239}', amount = '1.239' FROM t;
-- => 1|t|t|f
SELECT parts || '{0.005}', array_append(steps, '31'), lag(amount, 1, '1.239') OVER (), array_append(parts, 0.005) FROM t;
-- => {1.24,0.01}|{"30 days","31 days"}|1.24|{1.24,0.005}
SELECT array_append(codes, 'EURO') FROM t;
-- => ERROR:  22001
SELECT array_append(parts, '-1') FROM t;
-- => ERROR:  23514
CREATE FUNCTION third(a anyelement, b anyelement) RETURNS anyelement LANGUAGE plpgsql AS 'BEGIN RETURN (a + b) / 3; END';
SELECT third(amount, '0.005') FROM t;
-- => 0.42
CREATE VIEW longer AS SELECT array_append(parts, '0.005'), '{30}'::days[] AS steps, spans('1', '2'), third(amount, '0.005') FROM t;
SELECT * FROM longer;
-- => {1.24,0.01}|{"30 days"}|1 day{"2 days"}|0.42

-- A domain's value chooses the domain's overload.
CREATE FUNCTION kind(cents) RETURNS text LANGUAGE sql AS $$ SELECT 'cents' $$;
CREATE FUNCTION kind(numeric) RETURNS text LANGUAGE sql AS $$ SELECT 'numeric' $$;
CREATE FUNCTION item(OUT id int, OUT due cents) LANGUAGE sql AS 'SELECT 1, 10';
CREATE FUNCTION dues() RETURNS SETOF cents LANGUAGE sql AS 'SELECT 10';
SELECT kind(amount) FROM t a FULL JOIN t b USING (amount);
-- => cents
SELECT kind(amount) FROM t JOIN (SELECT 1.24 AS amount) b USING (amount);
-- => numeric
SELECT kind(a), kind(b) FROM (SELECT amount, amount FROM t UNION SELECT amount, 1.24 FROM t) u (a, b);
-- => cents|numeric
SELECT kind(a), kind(b) FROM (VALUES (1::cents, 1::cents), (2::cents, NULL)) v (a, b);
-- => cents|numeric
-- => cents|numeric
SELECT kind(a), kind(due), kind(b) FROM (SELECT 1::cents AS a) s, item(), t, unnest(parts) b;
-- => cents|cents|cents
SELECT kind((SELECT amount)), kind((ARRAY(SELECT amount))[1]), kind((parts[1:1])[1]), kind(unnest(parts)), kind(dues()) FROM t;
-- => cents|cents|cents|cents|cents
SELECT kind(max(amount)), kind((array_agg(amount))[1]), kind(first_value(amount) OVER ()), kind((item()).due) FROM t GROUP BY amount;
-- => numeric|cents|cents|cents
CREATE FUNCTION kinds() RETURNS SETOF text LANGUAGE plpgsql AS $$
DECLARE r record; line text;
BEGIN
    SELECT amount INTO r FROM t;
    EXECUTE 'SELECT kind($1)' INTO line USING r.amount;
    RETURN NEXT kind(r.amount) || ' ' || line;
END $$;
SELECT kinds();
-- => cents cents

-- Assignments to variables and their parts.
CREATE FUNCTION scaled(factor numeric) RETURNS text LANGUAGE plpgsql AS $$
DECLARE selected record; assigned record := item();
BEGIN
    SELECT * INTO selected FROM item();
    selected.due := selected.due * factor;
    assigned.due := assigned.due * factor;
    RETURN selected.due || ' ' || assigned.due;
END $$;
SELECT scaled(0.9875);
-- => 9.88 9.88
SELECT scaled(-1);
-- => ERROR:  23514
CREATE FUNCTION assigned() RETURNS text LANGUAGE plpgsql AS $$
DECLARE r t; span interval day; first interval day := '30';
BEGIN
    span := '30';
    r.grace := '31';
    r.steps := '{32}';
    r.plain[1] := '33';
    RETURN concat_ws(' ', first, span, r);
END $$;
SELECT assigned();
-- => 00:00:00 30 days (,,,"31 days",,,"{""32 days""}","{""33 days""}")

-- A missing row is not checked, nor is a value that has its domain already.
CREATE DOMAIN required AS int NOT NULL;
CREATE TABLE u (n required);
CREATE FUNCTION has_rows() RETURNS boolean LANGUAGE plpgsql AS $$
DECLARE r u; c CURSOR FOR SELECT * FROM u;
BEGIN
    FOR r IN SELECT * FROM u LOOP END LOOP;
    OPEN c;
    FETCH c INTO r;
    SELECT * INTO r FROM u;
    RETURN FOUND;
END $$;
SELECT has_rows();
-- => f
DO $$ DECLARE one required := 1; BEGIN SELECT n INTO one FROM u; END $$;
-- => ERROR:  23502
CREATE FUNCTION joined() RETURNS TABLE (k int, n required) LANGUAGE sql AS 'SELECT k, n FROM t LEFT JOIN u ON true';
SELECT * FROM joined();
-- => 1|NULL
INSERT INTO u VALUES (5);
-- => INSERT 0 1
ALTER DOMAIN required ADD CHECK (VALUE < 5) NOT VALID;
CREATE FUNCTION all_rows() RETURNS SETOF u LANGUAGE sql AS 'SELECT * FROM u';
SELECT * FROM all_rows();
-- => 5

-- A vector has no holes.
CREATE TABLE vectors AS SELECT '1 2'::int2vector AS v;
-- => SELECT 1
CREATE FUNCTION is_refused(command text) RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN EXECUTE command; RETURN false; EXCEPTION WHEN OTHERS OR feature_not_supported THEN RETURN true; END $$;
SELECT is_refused('UPDATE vectors SET v[5] = 5'), is_refused($q$DO 'DECLARE v oidvector := ''1 2''; BEGIN v[3] := 5; END'$q$);
-- => t|t
SELECT * FROM vectors;
-- => 1 2

-- An array's text is input for its items' domain, wherever that text comes from.
CREATE DOMAIN currency AS char(3);
CREATE DOMAIN currencies AS currency[];
CREATE DOMAIN nibble AS bit(4);
CREATE TYPE term AS (grace days);
SELECT '{EURO}'::text::currency[];
-- => ERROR:  22001
SELECT '{EURO}'::varchar::currencies;
-- => ERROR:  22001
SELECT '{1}'::name::nibble[];
-- => ERROR:  22026
SELECT '{EU}'::text::currency[], '{30}'::text::days[], NULL::text::days[], '{EURO}'::text::char(3)[], 'EURO'::text::currency;
-- => {"EU "}|{"30 days"}|NULL|{EUR}|EUR
INSERT INTO t (codes) VALUES ('{EUR}'::text);
-- => ERROR:  42804
CREATE TABLE imported AS SELECT '{EURO}'::text AS codes;
-- => SELECT 1
ALTER TABLE imported ALTER codes TYPE currency[] USING codes::currency[];
-- => ERROR:  22001
CREATE FUNCTION read_steps(given text) RETURNS text LANGUAGE plpgsql AS $$
DECLARE first days[] := '{30}'; second days[]; terms term[] := ARRAY[ROW('30')]; whole term;
BEGIN
    second := given;
    SELECT ROW('30') INTO whole;
    RETURN concat(first, second, terms, whole);
END $$;
SELECT read_steps('{31}');
-- => {"30 days"}{"31 days"}{"(\"30 days\")"}("30 days")

-- So is a default.
CREATE DOMAIN usual_steps AS days[] DEFAULT '{32}';
CREATE TABLE plan (steps days[] DEFAULT '{30}', usual usual_steps);
INSERT INTO plan DEFAULT VALUES RETURNING *;
-- => {"30 days"}|{"32 days"}
-- => INSERT 0 1
ALTER TABLE plan ADD more days[] DEFAULT '{31}';
TABLE plan;
-- => {"30 days"}|{"32 days"}|{"31 days"}
CREATE FUNCTION usual(one days DEFAULT '30', more days[] DEFAULT '{31}') RETURNS text LANGUAGE sql AS 'SELECT one || more::text';
SELECT usual();
-- => 30 days{"31 days"}

-- The array of a domain is a type of its own, which the other branches take if it comes first.
SELECT coalesce(NULL::cents[], '{1.005}'), coalesce('{1.005}', NULL::cents[]), coalesce(NULL::cents[], ARRAY[1.005]), coalesce(ARRAY[1.005], NULL::cents[]);
-- => {1.01}|{1.01}|{1.01}|{1.005}
SELECT pg_typeof(coalesce(NULL::currencies, '{EUR}')), pg_typeof(coalesce(NULL::currencies, NULL::currencies));
-- => currency[]|currencies
SELECT NULL::currency[] UNION ALL SELECT '{EURO}';
-- => ERROR:  22001
SELECT CASE WHEN true THEN '{-1}' ELSE NULL::cents[] END;
-- => ERROR:  23514
CREATE VIEW fallback AS SELECT coalesce('{1.005}', NULL::cents[]) AS parts, coalesce(NULL::days[], '{30}') AS steps;
SELECT *, pg_typeof(parts) FROM fallback;
-- => {1.01}|{"30 days"}|cents[]
