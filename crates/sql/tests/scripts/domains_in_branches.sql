-- The array of a domain is a type of its own, so it steers how the other branches are read.
CREATE DOMAIN days AS interval day;
CREATE DOMAIN price AS numeric(8, 2) CHECK (VALUE > 0);
CREATE DOMAIN prices AS price[];
CREATE DOMAIN amounts AS numeric(8, 2)[];
CREATE DOMAIN code AS varchar(3);
CREATE TABLE offer (terms days[], prices price[], list prices, plain amounts, whole int[], codes code[], notes text[]);
INSERT INTO offer VALUES ('{}', '{}', '{}', '{}', NULL, '{}', NULL);
-- => INSERT 0 1

-- NULLIF keeps it, but no domain over the whole value.
SELECT pg_typeof(nullif(terms, '{}')), pg_typeof(nullif('{30}', terms)), pg_typeof(nullif(list, '{}')), pg_typeof(nullif(plain, '{}')) FROM offer;
-- => days[]|days[]|price[]|numeric[]
SELECT pg_typeof(nullif(prices[1], 0)), pg_typeof(nullif(codes, '{}')), pg_typeof(nullif(terms, terms)) FROM offer;
-- => numeric|code[]|days[]
SELECT coalesce(nullif(terms, '{}'), '{30}'), nullif('{30}', terms), array_append(nullif(terms, '{}'), '30') FROM offer;
-- => {"30 days"}|{"30 days"}|{"30 days"}
SELECT CASE WHEN terms <> '{}' THEN nullif(terms, '{1}') ELSE '{30}' END, greatest('{30}', nullif(terms, '{}')) FROM offer;
-- => {"30 days"}|{"30 days"}
SELECT nullif(terms, '{}') FROM offer UNION ALL SELECT '{30}';
-- => NULL
-- => {"30 days"}
SELECT coalesce(nullif(prices, '{}'), '{1.005}'), coalesce(nullif(list, '{}'), ARRAY[1.005]), coalesce(nullif(plain, '{}'), '{1.005}') FROM offer;
-- => {1.01}|{1.01}|{1.005}
SELECT coalesce(nullif(prices, '{}'), '{-1}') FROM offer;
-- => ERROR:  23514
SELECT coalesce(nullif(codes, '{}'), '{EURO}') FROM offer;
-- => ERROR:  22001

-- A narrower type before it gives way to it. One that is as wide does not.
SELECT coalesce(whole, nullif(prices, '{}'), '{1.005}'), pg_typeof(coalesce(whole, prices)) FROM offer;
-- => {1.01}|price[]
SELECT coalesce(whole, nullif(prices, '{}'), '{-1}') FROM offer;
-- => ERROR:  23514
SELECT coalesce(whole, NULL::numeric[], nullif(prices, '{}'), '{1.005}'), coalesce(notes, nullif(codes, '{}'), '{EURO}') FROM offer;
-- => {1.005}|{EURO}
SELECT pg_typeof(coalesce(prices, NULL::float8[])), pg_typeof(coalesce(NULL::time[], terms)) FROM offer;
-- => double precision[]|days[]

-- Stored text means the same, and so does the text that is shown for it.
CREATE VIEW due AS SELECT coalesce(nullif(terms, '{}'), '{30}') terms, coalesce(whole, nullif(prices, '{}'), '{1.005}') prices FROM offer;
SELECT *, pg_typeof(terms), pg_typeof(prices) FROM due;
-- => {"30 days"}|{1.01}|days[]|price[]
DO $$BEGIN EXECUTE 'CREATE VIEW again AS ' || pg_get_viewdef('due'); END$$;
SELECT *, pg_typeof(terms), pg_typeof(prices) FROM again;
-- => {"30 days"}|{1.01}|days[]|price[]
UPDATE offer SET terms = coalesce(nullif(terms, '{}'), '{30}') RETURNING terms;
-- => {"30 days"}
-- => UPDATE 1

-- A call or a subquery is computed once for its comparisons, and is still such an array.
CREATE FUNCTION terms() RETURNS days[] LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT terms FROM offer); END';
SELECT terms() IN ('{30}', '{60}'), terms() BETWEEN '{30}' AND '{60}', CASE terms() WHEN '{30}' THEN 1 WHEN '{60}' THEN 2 END;
-- => t|t|1
SELECT (SELECT terms FROM offer) IN ('{30}', '{60}'), coalesce(nullif(terms(), '{30}'), '{60}');
-- => t|{"60 days"}

-- The default of lag is a branch too.
SELECT lag(prices, 1, ARRAY[2.555]) OVER (), lead(prices, 1, '{2.555}') OVER () FROM offer;
-- => {2.56}|{2.56}
SELECT lead(prices, 1, ARRAY[-1.0]) OVER () FROM offer;
-- => ERROR:  23514

-- In stored text too, a literal is read anew for each value that it is compared with.
CREATE TABLE spans (terms days[], plain interval[]);
INSERT INTO spans VALUES ('{30}', '{5}');
-- => INSERT 0 1
CREATE VIEW both_ways AS SELECT '{30}' BETWEEN plain AND terms a, '{30}' BETWEEN terms AND plain b, '{30}' IN (terms, plain) c, '{30}' IN (plain, terms) d FROM spans;
TABLE both_ways;
-- => t|f|t|t
DO $$BEGIN EXECUTE 'CREATE VIEW both_again AS ' || pg_get_viewdef('both_ways'); END$$;
TABLE both_again;
-- => t|f|t|t
