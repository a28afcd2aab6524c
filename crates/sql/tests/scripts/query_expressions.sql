CREATE TABLE t (id int PRIMARY KEY, g int, v int, s text);
INSERT INTO t VALUES (1, 1, 10, 'a'), (2, 1, 20, 'b'), (3, 2, 20, NULL), (4, 2, NULL, 'd'), (5, NULL, 50, 'a');
-- => INSERT 0 5
CREATE TABLE u (id int PRIMARY KEY, t_id int, w numeric(6, 2));
INSERT INTO u VALUES (1, 1, 1.5), (2, 1, 2.5), (3, 3, NULL), (4, NULL, 4), (5, 9, 5);
-- => INSERT 0 5
-- Precedence.
SELECT - 2 ^ 2, 2 ^ 3 ^ 2, 2 + 3 * 4, -2147483648, pg_typeof(-2147483648), pg_typeof(2147483648);
-- => 4|64|14|-2147483648|integer|bigint
SELECT 1 IS DISTINCT FROM 2 AND 1 IS NOT DISTINCT FROM 2, NULL IS DISTINCT FROM 1 OR false;
-- => f|t
SELECT NOT 1 = 2, NOT true AND false, 1 = 1 IS TRUE;
-- => t|f|t
SELECT 'a' || 'b' = 'ab', 'a' || 1 + 2, 1 + 2 || 'a', 5 & 3 | 8, 1 << 2 + 1, ~1 * 2, @ -3, |/ 9;
-- => t|a3|3a|9|8|-3|3|3
SELECT 'a' ~ 'b' = false, 'a' LIKE 'a' = true, 1 BETWEEN 0 AND 2 = true;
-- => t|t|t
SELECT 1 OPERATOR(pg_catalog.+) 2 * 3, 2 * 3 OPERATOR(pg_catalog.=) 6, 'a' || 'b' COLLATE "C";
-- => 7|t|ab
SELECT 1 ISNULL, NULL ISNULL, 1 NOTNULL, NULL::bool IS UNKNOWN, NULL IS NOT TRUE;
-- => f|t|t|t|t
SELECT timestamp '2020-01-01' + interval '1' day AT TIME ZONE 'UTC';
-- => ERROR:  42883
SELECT interval '3' day, interval '1 day' + interval '2' hour, interval '1 day' * 2, '90'::interval minute;
-- => 3 days|1 day 02:00:00|2 days|01:30:00
-- Three-valued logic.
SELECT NULL AND false, NULL OR true, NULL AND true, NOT NULL::bool;
-- => f|t|NULL|NULL
SELECT 1 IN (1, NULL), 2 IN (1, NULL), 2 NOT IN (1, NULL), NULL IN (1), 1 IN (1.0, 2), 'a' IN ('a', 'b');
-- => t|NULL|NULL|NULL|t|t
SELECT id, v IN (10, g * 10, NULL), v NOT IN (10, 20), v BETWEEN 15 AND 20, v NOT BETWEEN g AND 10 FROM t ORDER BY id;
-- => 1|t|f|f|f
-- => 2|NULL|f|t|t
-- => 3|t|f|t|t
-- => 4|NULL|NULL|NULL|NULL
-- => 5|NULL|t|f|t
SELECT 1 = ANY ('{}'::int[]), NULL = ANY ('{}'::int[]), NULL <> ALL ('{}'::int[]), 1 = ANY (NULL::int[]), 1 < ALL ('{2,NULL}');
-- => f|f|t|NULL|NULL
SELECT 'ab' LIKE ANY (ARRAY['x%', 'a%']), 'ab' LIKE ALL (ARRAY['x%', 'a%']), 'a%' LIKE 'a!%' ESCAPE '!', 'A' ILIKE 'a', 'abc' SIMILAR TO '%(b|d)%';
-- => t|f|t|t|t
-- Rows compare field by field.
SELECT (1, 2) < (1, 3), (1, NULL) < (2, 0), (1, NULL) < (1, 0), (1, NULL) = (2, NULL), (1, 2) <> (1, NULL), (1, 2, 3) >= (1, 2, 3);
-- => t|t|NULL|f|NULL|t
SELECT (1, 2) IN ((1, 3), (1, 2)), (1, NULL) IS NULL, (NULL, NULL) IS NULL, (1, NULL) IS NOT NULL, (1, NULL) IS DISTINCT FROM (1, NULL);
-- => t|f|t|f|f
SELECT (1, 2) = (1, 2, 3);
-- => ERROR:  42601
SELECT id FROM t WHERE (g, v) > (1, 10) ORDER BY id;
-- => 2
-- => 3
-- => 4
SELECT t, (t).s, ROW(id, s), row_to_json(t.*) FROM t WHERE id = 1;
-- => (1,1,10,a)|a|(1,a)|{"id":1,"g":1,"v":10,"s":"a"}
SELECT (t).* FROM t WHERE id = 2;
-- => 2|1|20|b
-- Only the branch that is taken is computed, but an error in a constant needs no row.
SELECT CASE WHEN false THEN 1 / 0 ELSE 1 END, coalesce(1, 1 / 0), false AND 1 / 0 = 1;
-- => 1|1|f
SELECT id, CASE WHEN v <> 20 THEN 100 / (v - 20) END, CASE g WHEN 1 THEN 'one' WHEN 2 THEN 'two' ELSE s END FROM t ORDER BY id;
-- => 1|-10|one
-- => 2|NULL|one
-- => 3|NULL|two
-- => 4|NULL|two
-- => 5|3|a
SELECT 1 / 0 FROM t WHERE id = 99;
-- => ERROR:  22012
SELECT CASE WHEN id = 1 THEN 1 ELSE 'x' END FROM t;
-- => ERROR:  22P02
SELECT CASE WHEN id = 1 THEN 1 ELSE s END FROM t;
-- => ERROR:  42804
SELECT nullif(1, 1), nullif(1, 2.5), greatest(1, NULL, 2.5), least('b', 'a'), coalesce(NULL, NULL);
-- => NULL|1|2.5|a|NULL
-- An operand is computed once, however often it is compared.
CREATE SEQUENCE n;
SELECT CASE nextval('n') WHEN 5 THEN 'no' WHEN 1 THEN 'yes' END, nullif(nextval('n'), 0), nextval('n') IN (7, 3);
-- => yes|2|t
SELECT CASE WHEN id > 4 THEN nextval('n') ELSE 0 END FROM t ORDER BY id;
-- => 0
-- => 0
-- => 0
-- => 0
-- => 4
-- Arrays.
SELECT (ARRAY[1, 2, 3])[2], (ARRAY[1, 2, 3])[2:], (ARRAY[1, 2, 3])[:1], (ARRAY['a'])[5], ARRAY[]::int[], ARRAY[1, 2.5], ARRAY['1']::int[];
-- => 2|{2,3}|{1}|NULL|{}|{1,2.5}|{1}
SELECT a[id], a[1:id], x.a[1] FROM t, (SELECT ARRAY[7, 8] AS a) x WHERE id < 4 ORDER BY id;
-- => 7|{7}|7
-- => 8|{7,8}|7
-- => NULL|{7,8}|7
SELECT ARRAY[];
-- => ERROR:  42P18
SELECT ('{"a": [1, 2]}'::jsonb)['a'][1], '{"a": 1}'::jsonb -> 'a' = '1', '{"a": "x"}'::jsonb ->> 'a' || 'y';
-- => 2|t|xy
-- SQL's own call syntax.
SELECT extract(year FROM date '2020-03-04'), position('b' IN 'abc'), substring('abcdef' FROM 2 FOR 3), substring('abc' FOR 2), substr('abc', 2);
-- => 2020|2|bcd|ab|bc
SELECT trim(BOTH 'x' FROM 'xax'), trim(LEADING FROM '  a'), trim('  a '), overlay('abc' PLACING 'X' FROM 2), ceil(1.2), floor(-1.2), int4('7');
-- => a|a|a|aXc|2|-2|7
SELECT make_interval(days => 3, hours => 1), (date '2020-01-01', date '2020-02-01') OVERLAPS (date '2020-01-15', date '2020-03-01');
-- => 3 days 01:00:00|t
SELECT 'abc'::char(2), 'abc'::varchar(2), char 'abc', 1.005::numeric(4, 2), CAST('1' AS int) + 1, current_timestamp(0) = now()::timestamptz(0);
-- => ab|ab|abc|1.01|2|t
-- Names.
SELECT nothing FROM t;
-- => ERROR:  42703
SELECT x.id FROM t;
-- => ERROR:  42P01
SELECT id FROM t, u;
-- => ERROR:  42702
SELECT public.t.id FROM t WHERE T.ID = 1;
-- => 1
SELECT t.id FROM t AS x;
-- => ERROR:  42P01
SELECT * FROM t, t;
-- => ERROR:  42712
SELECT b, c FROM t AS x (a, b, c) WHERE a = 1;
-- => 1|10
SELECT * FROM t AS x (a, b, c, d, e);
-- => ERROR:  42P10
SELECT *;
-- => ERROR:  42601
SELECT no_such_function(1);
-- => ERROR:  42883
SELECT 1 + 'a'::text;
-- => ERROR:  42883
SELECT 1 FROM t WHERE v;
-- => ERROR:  42804
SELECT true::date;
-- => ERROR:  42846
SELECT row_to_json(x) FROM (SELECT 1 + 1, 1::int8, id, t.g, coalesce(v, 0), CASE WHEN true THEN 1 END, s::varchar, (SELECT max(id) FROM u), EXISTS (SELECT), ARRAY[1], true, date '2020-01-01' FROM t WHERE id = 1) x;
-- => {"?column?":2,"int8":1,"id":1,"g":1,"coalesce":10,"case":1,"s":"a","max":5,"exists":true,"array":[1],"?column?":true,"date":"2020-01-01"}

-- Records whose fields differ in type are never called unequal for it.
CREATE TABLE booked (id int PRIMARY KEY, amount numeric(12, 2));
CREATE TABLE stated (id int PRIMARY KEY, amount int);
INSERT INTO booked VALUES (1, 5), (2, 6);
-- => INSERT 0 2
INSERT INTO stated VALUES (1, 5), (2, 6);
-- => INSERT 0 2
SELECT count(*) FROM booked b JOIN stated s USING (id) WHERE b IS DISTINCT FROM s;
-- => ERROR:  42804
DELETE FROM booked WHERE (id, amount) <> ALL (ARRAY[(1, 5), (2, 6)]);
-- => ERROR:  42804
SELECT count(*) FROM booked WHERE (id, amount) = ANY (ARRAY[(1, 5), (2, 6)]);
-- => ERROR:  42804
SELECT count(*) FROM booked b JOIN stated s ON b = s;
-- => ERROR:  42804
SELECT count(*) FROM booked b WHERE b IN (SELECT s FROM stated s WHERE s.id = b.id);
-- => ERROR:  42804
SELECT count(*) FROM booked b WHERE b NOT IN (SELECT s FROM stated s WHERE s.id = b.id);
-- => ERROR:  42804
SELECT ARRAY[(1, 5.0)] = ARRAY[(1, 5)];
-- => ERROR:  42804
SELECT ROW(ROW(1, 5.0)) = ROW(ROW(1, 5));
-- => ERROR:  42804
SELECT count(*) FROM (SELECT ROW(id, amount) FROM booked EXCEPT SELECT ROW(id, amount) FROM stated) x;
-- => ERROR:  42804
SELECT greatest(ROW(1, 5.0), ROW(1, 5));
-- => ERROR:  42804
SELECT count(*) FROM booked b JOIN booked c ON b = c;
-- => 2
SELECT count(*) FROM booked b WHERE (id, amount) = ANY (ARRAY[(1, 5.0), (3, 6.0)]);
-- => 1
SELECT count(*) FROM booked b, stated s WHERE b.id < s.id AND b < s;
-- => 1

-- NULLIF keeps the type of a date or a time that it compares with one of another type.
SELECT v, pg_typeof(v) FROM nullif(date '2020-01-01', timestamp '2020-01-01 01:00') v;
-- => 2020-01-01|date
SELECT nullif(date '2020-01-01', timestamptz '2020-01-02') + 1, nullif(date '2020-01-01', timestamp '2020-01-01');
-- => 2020-01-02|NULL
SELECT nullif(timestamp '2020-01-01' + g * interval '1 day', timestamptz '2020-01-02') FROM generate_series(1, 2) g;
-- => NULL
-- => 2020-01-03 00:00:00
SELECT nullif(timestamptz '2020-01-01 01:00', date '2020-01-01'), pg_typeof(nullif(1, 1.5));
-- => 2020-01-01 01:00:00+00|numeric

-- Nor are records of unlike types sorted, grouped or searched.
SELECT r FROM (VALUES ((1, 5)), ((1, 4.0))) v (r) ORDER BY r;
-- => ERROR:  42804
SELECT r FROM (VALUES ((1, 5)), ((1, 4.0))) v (r) ORDER BY r LIMIT 1;
-- => ERROR:  42804
SELECT count(*) FROM (SELECT DISTINCT r FROM (VALUES ((1, 5)), ((1, 5.0))) v (r)) s;
-- => ERROR:  42804
SELECT count(*) FROM (VALUES ((1, 5)), ((1, 5.0))) v (r) GROUP BY r;
-- => ERROR:  42804
SELECT count(DISTINCT r) FROM (VALUES ((1, 5)), ((1, 5.0))) v (r);
-- => ERROR:  42804
SELECT rank() OVER (ORDER BY r) FROM (VALUES ((1, 5)), ((1, 4.0))) v (r);
-- => ERROR:  42804
SELECT array_agg(r ORDER BY r) FROM (VALUES ((1, 5)), ((1, 4.0))) v (r);
-- => ERROR:  42804
SELECT max(ARRAY[r]) FROM (VALUES ((1, 5)), ((1, 4.0))) v (r);
-- => ERROR:  42804
SELECT ARRAY[(1, 5)] EXCEPT SELECT ARRAY[(1, 5.0)];
-- => ERROR:  42804
SELECT count(*) FROM (SELECT ROW((1, 5)) UNION SELECT ROW((1, 5.0))) s;
-- => ERROR:  42804
SELECT greatest(ARRAY[(1, 5)], ARRAY[(1, 4.0)]);
-- => ERROR:  42804
SELECT array_position(ARRAY[(1, 5)], (1, 5.0));
-- => ERROR:  42804
SELECT array_remove(ARRAY[(1, 5)], (1, 5.0));
-- => ERROR:  42804
SELECT ARRAY[(1, 5)] @> ARRAY[(1, 5.0)];
-- => ERROR:  42804
SELECT width_bucket((1, 5), ARRAY[(1, 4.0), (1, 6.0)]);
-- => ERROR:  42804
SELECT DISTINCT ARRAY[(g % 2, ROW(0.5))] FROM generate_series(1, 3) g ORDER BY 1;
-- => {"(0,\"(0.5)\")"}
-- => {"(1,\"(0.5)\")"}

-- An object is no array, though an empty one looks like one.
SELECT * FROM json_to_record('{"a": {}}') r (a text[]);
-- => ERROR:  22P02
SELECT * FROM jsonb_to_record('{"a": "{}"}') r (a text[]);
-- => {}

-- CASE compares rows as whole values, in which NULLs are equal.
SELECT CASE (a, b) WHEN (1, 2) THEN 'two' WHEN (1, NULL::int) THEN 'null' ELSE 'other' END FROM (VALUES (1, NULL), (1, 2), (NULL, NULL)) s (a, b);
-- => null
-- => two
-- => other
SELECT CASE (a, (SELECT b)) WHEN (a, b) THEN 'same' END FROM (VALUES (NULL::int, NULL::int)) s (a, b);
-- => same
-- These are glibc's last bits, which are not the nearest.
SELECT sinh(-2), sinh(0.625), cosh(7), tanh(0.125), log(11), log(0.75::float8);
-- => -3.626860407847019|0.666492264456616|548.317035155212|0.1243530017715962|1.041392685158225|-0.12493873660829993
SELECT count(*) FROM generate_series(-307, 308) n WHERE log(('1e' || n)::float8) <> n;
-- => 0
SELECT sinh('-0'), tanh('-inf'), tanh('nan'), cosh(710.4) < cosh(711), log('inf'::float8);
-- => -0|-1|NaN|t|Infinity
