-- Rails reads intervals in ISO 8601.
CREATE TABLE spans (i interval);
INSERT INTO spans VALUES ('0'), ('30 days'), ('1 year 2 mons 3 days 04:05:06.5'), ('-1 year -2 mons 3 days -04:05:06.25'),
  ('1 sec'), ('-1 sec'), ('-0.5 sec'), ('1 day -1 sec'), ('-1 day 1 hour 1 min'), ('-1 mon -1 day'), ('2562047788:00:54.775807'), ('-178956970 years');
-- => INSERT 0 12
SET intervalstyle = iso_8601;
SELECT i, i::text::interval = i, to_json(i), ARRAY[i] FROM spans ORDER BY i;
-- => P-178956970Y|t|"P-178956970Y"|{P-178956970Y}
-- => P-1Y-2M3DT-4H-5M-6.25S|t|"P-1Y-2M3DT-4H-5M-6.25S"|{P-1Y-2M3DT-4H-5M-6.25S}
-- => P-1M-1D|t|"P-1M-1D"|{P-1M-1D}
-- => P-1DT1H1M|t|"P-1DT1H1M"|{P-1DT1H1M}
-- => PT-1S|t|"PT-1S"|{PT-1S}
-- => PT-0.5S|t|"PT-0.5S"|{PT-0.5S}
-- => PT0S|t|"PT0S"|{PT0S}
-- => PT1S|t|"PT1S"|{PT1S}
-- => P1DT-1S|t|"P1DT-1S"|{P1DT-1S}
-- => P30D|t|"P30D"|{P30D}
-- => P1Y2M3DT4H5M6.5S|t|"P1Y2M3DT4H5M6.5S"|{P1Y2M3DT4H5M6.5S}
-- => PT2562047788H54.775807S|t|"PT2562047788H54.775807S"|{PT2562047788H54.775807S}
SET intervalstyle = postgres_verbose;
SELECT i, i::text::interval = i FROM spans ORDER BY i;
-- => @ 178956970 years ago|t
-- => @ 1 year 2 mons -3 days 4 hours 5 mins 6.25 secs ago|t
-- => @ 1 mon 1 day ago|t
-- => @ 1 day -1 hours -1 mins ago|t
-- => @ 1 sec ago|t
-- => @ 0.5 secs ago|t
-- => @ 0|t
-- => @ 1 sec|t
-- => @ 1 day -1 sec|t
-- => @ 30 days|t
-- => @ 1 year 2 mons 3 days 4 hours 5 mins 6.5 secs|t
-- => @ 2562047788 hours 54.775807 secs|t
SET intervalstyle = other;
-- => ERROR:  22023
RESET intervalstyle;
SELECT interval '30 days';
-- => 30 days

-- It finds the array types by their input function.
SELECT typname FROM pg_type WHERE typinput = 'array_in(cstring,oid,integer)'::regprocedure AND typelem = 23;
-- => _int4
SELECT 'pg_catalog.array_in( cstring, oid, int4 )'::regprocedure, 'int4out(int)'::regprocedure::regproc, 'enum_in'::regproc::regprocedure;
-- => array_in(cstring,oid,integer)|int4out|enum_in(cstring,oid)
SELECT typinput::regprocedure, typoutput::regprocedure, typreceive::regprocedure FROM pg_type WHERE oid IN (16, 25, 1007, 1043, 1184, 1700) ORDER BY oid;
-- => boolin(cstring)|boolout(boolean)|boolrecv(internal)
-- => textin(cstring)|textout(text)|textrecv(internal)
-- => array_in(cstring,oid,integer)|array_out(anyarray)|array_recv(internal,oid,integer)
-- => varcharin(cstring,oid,integer)|varcharout(character varying)|varcharrecv(internal,oid,integer)
-- => timestamptz_in(cstring,oid,integer)|timestamptz_out(timestamp with time zone)|timestamptz_recv(internal,oid,integer)
-- => numeric_in(cstring,oid,integer)|numeric_out(numeric)|numeric_recv(internal,oid,integer)
SELECT 'array_in'::regprocedure;
-- => ERROR:  22P02

-- It loads fixtures with foreign keys off. Each table's side is switched by itself.
CREATE TABLE parent (id int PRIMARY KEY);
CREATE TABLE child (id int CONSTRAINT positive CHECK (id > 0), parent int CONSTRAINT known REFERENCES parent ON DELETE CASCADE);
INSERT INTO parent VALUES (1), (2), (3);
-- => INSERT 0 3
INSERT INTO child VALUES (1, 1), (2, 2), (3, 3);
-- => INSERT 0 3
ALTER TABLE child DISABLE TRIGGER USER;
INSERT INTO child VALUES (4, 4);
-- => ERROR:  23503
ALTER TABLE child DISABLE TRIGGER ALL;
INSERT INTO child VALUES (4, 4);
-- => INSERT 0 1
INSERT INTO child VALUES (-1, 4);
-- => ERROR:  23514
DELETE FROM parent WHERE id = 1;
-- => DELETE 1
ALTER TABLE parent DISABLE TRIGGER ALL;
CREATE TABLE later (parent int REFERENCES parent);
INSERT INTO later VALUES (3);
-- => INSERT 0 1
DELETE FROM parent WHERE id = 2;
-- => DELETE 1
DELETE FROM parent WHERE id = 3;
-- => ERROR:  23503
ALTER TABLE child ENABLE TRIGGER ALL;
ALTER TABLE parent ENABLE TRIGGER ALL;
INSERT INTO child VALUES (5, 5);
-- => ERROR:  23503
DROP TABLE later;
DELETE FROM parent WHERE id = 3;
-- => DELETE 1
SELECT * FROM child ORDER BY id;
-- => 2|2
-- => 4|4
CREATE ROLE fixture_owner;
ALTER TABLE child OWNER TO fixture_owner;
ALTER TABLE spans OWNER TO fixture_owner;
SET ROLE fixture_owner;
ALTER TABLE child DISABLE TRIGGER ALL;
-- => ERROR:  42501
ALTER TABLE spans DISABLE TRIGGER ALL;
COMMENT ON CONSTRAINT parent_pkey ON parent IS 'not mine';
-- => ERROR:  42501
RESET ROLE;

-- SQLAlchemy comments on constraints.
COMMENT ON CONSTRAINT parent_pkey ON parent IS 'the key';
COMMENT ON CONSTRAINT positive ON child IS 'the check';
COMMENT ON CONSTRAINT known ON public.child IS 'the reference';
COMMENT ON CONSTRAINT known ON parent IS 'absent';
-- => ERROR:  42704
ALTER TABLE child RENAME CONSTRAINT known TO renamed;
CREATE TABLE twin (LIKE child INCLUDING ALL);
SELECT conname, obj_description(oid, 'pg_constraint'), obj_description(conindid, 'pg_class') FROM pg_constraint
WHERE connamespace = 'public'::regnamespace ORDER BY 1;
-- => parent_pkey|the key|NULL
-- => positive|the check|NULL
-- => positive|the check|NULL
-- => renamed|the reference|NULL
COMMENT ON CONSTRAINT parent_pkey ON parent IS NULL;
ALTER TABLE child DROP CONSTRAINT positive;
SELECT description FROM pg_description WHERE classoid = 'pg_constraint'::regclass ORDER BY 1;
-- => the check
-- => the reference

-- An upsert learns from xmax whether it inserted.
CREATE TABLE request (key int PRIMARY KEY, tries int DEFAULT 1);
INSERT INTO request VALUES (2) RETURNING xmax;
-- => 0
-- => INSERT 0 1
INSERT INTO request AS r VALUES (1), (2), (3) ON CONFLICT (key) DO UPDATE SET tries = r.tries + 1 RETURNING key, xmax = 0, r.xmax::text::bigint > 0;
-- => 1|t|f
-- => 2|f|t
-- => 3|t|f
-- => INSERT 0 3
WITH done AS (INSERT INTO request SELECT generate_series(1, 100) ON CONFLICT (key) DO UPDATE SET tries = 0 RETURNING (SELECT xmax = 0) AS is_new)
SELECT is_new, count(*) FROM done GROUP BY 1 ORDER BY 1;
-- => f|3
-- => t|97
WITH done AS (INSERT INTO request SELECT generate_series(101, 200) RETURNING xmax) SELECT count(*) FROM done WHERE xmax = 0;
-- => 100
GRANT INSERT ON request TO fixture_owner;
SET ROLE fixture_owner;
INSERT INTO request VALUES (0) RETURNING xmax;
-- => ERROR:  42501
RESET ROLE;
DROP TABLE child, spans, request;
DROP ROLE fixture_owner;
