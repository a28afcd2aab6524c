CREATE SEQUENCE s CACHE 1;
SELECT currval('s');
-- => ERROR:  55000
SELECT lastval();
-- => ERROR:  55000
SELECT last_value, is_called FROM s;
-- => 1|f
SELECT nextval('s'), nextval('public.S'::regclass), currval('s'), lastval();
-- => 1|2|2|2
SELECT last_value, is_called FROM s;
-- => 2|t
BEGIN;
SELECT nextval('s');
-- => 3
ROLLBACK;
SELECT nextval('s');
-- => 4
SELECT setval('s', 10), nextval('s');
-- => 10|11
SELECT setval('s', 20, false), currval('s'), nextval('s');
-- => 20|11|20
SELECT setval('s', 0);
-- => ERROR:  22003
ALTER SEQUENCE s INCREMENT BY 5 MAXVALUE 30;
SELECT nextval('s'), nextval('s');
-- => 25|30
SELECT nextval('s');
-- => ERROR:  2200H
ALTER SEQUENCE s CYCLE;
SELECT nextval('s');
-- => 1
-- A restart rolls back.
BEGIN;
ALTER SEQUENCE s RESTART WITH 17;
SELECT nextval('s');
-- => 17
ROLLBACK;
SELECT nextval('s');
-- => 6
CREATE SEQUENCE down AS smallint INCREMENT -16384;
SELECT nextval('down'), nextval('down');
-- => -1|-16385
SELECT nextval('down');
-- => ERROR:  2200H
CREATE SEQUENCE bad INCREMENT 0;
-- => ERROR:  22023
CREATE SEQUENCE bad MINVALUE 5 START 1;
-- => ERROR:  22023
CREATE SEQUENCE bad AS smallint MAXVALUE 99999;
-- => ERROR:  22023
CREATE SEQUENCE bad AS text;
-- => ERROR:  22023
SELECT nextval('missing');
-- => ERROR:  42P01
BEGIN READ ONLY;
SELECT nextval('s');
-- => ERROR:  25006
ROLLBACK;
-- As a dump makes a serial.
CREATE TABLE t (id integer NOT NULL, label text);
CREATE SEQUENCE public.ids AS integer START WITH 1 INCREMENT BY 1 NO MINVALUE NO MAXVALUE CACHE 1;
ALTER TABLE public.ids OWNER TO baton;
ALTER SEQUENCE public.ids OWNED BY public.t.id;
ALTER TABLE ONLY public.t ALTER COLUMN id SET DEFAULT nextval('public.ids'::regclass);
SELECT pg_catalog.setval('public.ids', 41, true);
-- => 41
ALTER TABLE t ALTER label SET DEFAULT 'no. ' || nextval('s'::regclass);
SELECT nextval('t');
-- => ERROR:  42809
ALTER SEQUENCE s RENAME TO labels;
ALTER SEQUENCE ids RENAME TO keys;
INSERT INTO t DEFAULT VALUES RETURNING *;
-- => 42|no. 11
-- => INSERT 0 1
DROP SEQUENCE keys;
-- => ERROR:  2BP01
DROP SEQUENCE labels;
-- => ERROR:  2BP01
DROP SEQUENCE labels CASCADE;
INSERT INTO t DEFAULT VALUES RETURNING *;
-- => 43|NULL
-- => INSERT 0 1
DROP TABLE t;
SELECT nextval('keys');
-- => ERROR:  42P01
-- A limit that was its type's own follows the type, and only values that were drawn count.
CREATE SEQUENCE widened AS smallint MINVALUE -32768;
SELECT nextval('widened');
-- => -32768
ALTER SEQUENCE widened AS int;
ALTER SEQUENCE widened MAXVALUE -32766;
SELECT min_value, max_value FROM pg_sequences WHERE sequencename = 'widened';
-- => -2147483648|-32766
SELECT nextval('widened');
-- => -32767

-- Text of digits is a name, and a bare literal of digits is an OID.
CREATE SEQUENCE "1259";
SELECT nextval('1259'::text), nextval('1259'::varchar), nextval('"1259"'), currval('1259'::text), setval('1259'::text, 7);
-- => 1|2|3|3|7
SELECT nextval(relname::text) FROM pg_class WHERE relname = '1259';
-- => 8
SELECT nextval('1259');
-- => ERROR:  42809
CREATE TABLE by_digits (id int DEFAULT nextval('1259'::text));
INSERT INTO by_digits DEFAULT VALUES RETURNING id;
-- => 9
-- => INSERT 0 1
