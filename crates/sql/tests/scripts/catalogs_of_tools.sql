CREATE ROLE "ct=""odd"" one/";
CREATE ROLE "CtPlain";
CREATE TABLE t (k int);
GRANT SELECT, UPDATE ON t TO "ct=""odd"" one/" WITH GRANT OPTION;
GRANT DELETE, INSERT (k) ON t TO public;
SET ROLE "ct=""odd"" one/";
GRANT UPDATE ON t TO "CtPlain";
RESET ROLE;
SELECT grantor::regrole, grantee::regrole, privilege_type, is_grantable FROM pg_class, aclexplode(relacl)
    WHERE relname = 't';
-- => baton|baton|INSERT|f
-- => baton|baton|SELECT|f
-- => baton|baton|UPDATE|f
-- => baton|baton|DELETE|f
-- => baton|baton|TRUNCATE|f
-- => baton|baton|REFERENCES|f
-- => baton|baton|TRIGGER|f
-- => baton|"ct=""odd"" one/"|SELECT|t
-- => baton|"ct=""odd"" one/"|UPDATE|t
-- => baton|-|DELETE|f
-- => "ct=""odd"" one/"|"CtPlain"|UPDATE|f
SELECT (item).grantee, (item).privilege_type FROM
    (SELECT aclexplode(attacl) item FROM pg_attribute WHERE attrelid = 't'::regclass) items;
-- => 0|INSERT
SELECT grantee, privilege_type FROM aclexplode(acldefault('d', 10));
-- => 0|TEMPORARY
-- => 0|CONNECT
-- => 10|CREATE
-- => 10|TEMPORARY
-- => 10|CONNECT
SELECT count(*) FROM aclexplode(NULL);
-- => 0
SELECT aclexplode('{nobody=r/baton}');
-- => ERROR:  42704
SELECT aclexplode('{baton=q/baton}');
-- => ERROR:  22P02
SELECT aclexplode('{NULL}');
-- => ERROR:  22004
SELECT setting FROM pg_show_all_settings() WHERE name = 'bytea_output';
-- => hex
SELECT count(*) FROM pg_catalog.pg_show_all_settings() s WHERE s.short_desc IS NULL;
-- => 0
SELECT pg_is_wal_replay_paused();
-- => ERROR:  55000
SELECT gss_authenticated, principal, encrypted FROM pg_stat_gssapi WHERE pid = pg_backend_pid();
-- => f|NULL|f
SELECT numbackends, conflicts FROM pg_stat_database WHERE datname = current_database();
-- => 1|0
SELECT confl_lock FROM pg_stat_database_conflicts WHERE datname = current_database();
-- => 0
DROP TABLE t;
DROP ROLE "ct=""odd"" one/", "CtPlain";

-- What PostGraphile and PostgREST ask of relations, indexes and types.
CREATE DOMAIN code AS varchar(9);
CREATE TABLE kinds (
    a code, b char(3), c numeric(9, 2), d int2, e float4, f timestamp(3), g interval day to second(2), h bit(4),
    i text[], j jsonb, k date, l text);
SELECT attname, id::regtype, modifier, information_schema._pg_char_max_length(id, modifier),
    information_schema._pg_char_octet_length(id, modifier), information_schema._pg_numeric_precision(id, modifier),
    information_schema._pg_numeric_precision_radix(id, modifier), information_schema._pg_numeric_scale(id, modifier),
    information_schema._pg_datetime_precision(id, modifier), information_schema._pg_interval_type(id, modifier)
    FROM pg_attribute a JOIN pg_type t ON t.oid = atttypid,
    LATERAL (SELECT information_schema._pg_truetypid(a, t), information_schema._pg_truetypmod(a.*, t.*)) s (id, modifier)
    WHERE attrelid = 'kinds'::regclass AND attnum > 0 ORDER BY attnum;
-- => a|character varying|13|9|36|NULL|NULL|NULL|NULL|NULL
-- => b|character|7|3|12|NULL|NULL|NULL|NULL|NULL
-- => c|numeric|589830|NULL|NULL|9|10|2|NULL|NULL
-- => d|smallint|-1|NULL|NULL|16|2|0|NULL|NULL
-- => e|real|-1|NULL|NULL|24|2|NULL|NULL|NULL
-- => f|timestamp without time zone|3|NULL|NULL|NULL|NULL|NULL|3|NULL
-- => g|interval|470286338|NULL|NULL|NULL|NULL|NULL|2|DAY TO SECOND(2)
-- => h|bit|4|4|NULL|NULL|NULL|NULL|NULL|NULL
-- => i|text[]|-1|NULL|NULL|NULL|NULL|NULL|NULL|NULL
-- => j|jsonb|-1|NULL|NULL|NULL|NULL|NULL|NULL|NULL
-- => k|date|-1|NULL|NULL|NULL|NULL|NULL|0|NULL
-- => l|text|-1|NULL|1073741824|NULL|NULL|NULL|NULL|NULL
SELECT information_schema._pg_truetypid(t, t) FROM pg_type t;
-- => ERROR:  42883
CREATE INDEX ordered ON kinds (d DESC, (c + 1) NULLS FIRST) INCLUDE (a);
CREATE INDEX inverted ON kinds USING gin (j);
SELECT index, name, array_agg(pg_index_column_has_property(index::regclass, n, name) ORDER BY n)
    FROM unnest('{ordered,inverted,kinds}'::text[]) index, generate_series(0, 4) n,
    unnest('{ASC,desc,nulls_first,nulls_last,orderable,distance_orderable,returnable,search_array,search_nulls,x}'::text[]) name
    GROUP BY 1, 2 ORDER BY 1, 2;
-- => inverted|ASC|{NULL,f,NULL,NULL,NULL}
-- => inverted|desc|{NULL,f,NULL,NULL,NULL}
-- => inverted|distance_orderable|{NULL,f,NULL,NULL,NULL}
-- => inverted|nulls_first|{NULL,f,NULL,NULL,NULL}
-- => inverted|nulls_last|{NULL,f,NULL,NULL,NULL}
-- => inverted|orderable|{NULL,f,NULL,NULL,NULL}
-- => inverted|returnable|{NULL,f,NULL,NULL,NULL}
-- => inverted|search_array|{NULL,f,NULL,NULL,NULL}
-- => inverted|search_nulls|{NULL,f,NULL,NULL,NULL}
-- => inverted|x|{NULL,NULL,NULL,NULL,NULL}
-- => kinds|ASC|{NULL,NULL,NULL,NULL,NULL}
-- => kinds|desc|{NULL,NULL,NULL,NULL,NULL}
-- => kinds|distance_orderable|{NULL,NULL,NULL,NULL,NULL}
-- => kinds|nulls_first|{NULL,NULL,NULL,NULL,NULL}
-- => kinds|nulls_last|{NULL,NULL,NULL,NULL,NULL}
-- => kinds|orderable|{NULL,NULL,NULL,NULL,NULL}
-- => kinds|returnable|{NULL,NULL,NULL,NULL,NULL}
-- => kinds|search_array|{NULL,NULL,NULL,NULL,NULL}
-- => kinds|search_nulls|{NULL,NULL,NULL,NULL,NULL}
-- => kinds|x|{NULL,NULL,NULL,NULL,NULL}
-- => ordered|ASC|{NULL,f,t,NULL,NULL}
-- => ordered|desc|{NULL,t,f,NULL,NULL}
-- => ordered|distance_orderable|{NULL,f,f,f,NULL}
-- => ordered|nulls_first|{NULL,t,t,NULL,NULL}
-- => ordered|nulls_last|{NULL,f,f,NULL,NULL}
-- => ordered|orderable|{NULL,t,t,f,NULL}
-- => ordered|returnable|{NULL,t,t,t,NULL}
-- => ordered|search_array|{NULL,t,t,NULL,NULL}
-- => ordered|search_nulls|{NULL,t,t,NULL,NULL}
-- => ordered|x|{NULL,NULL,NULL,NULL,NULL}
SELECT array_agg(information_schema._pg_index_position('ordered'::regclass, n::int2) ORDER BY n) FROM generate_series(0, 4) n;
-- => {2,3,NULL,NULL,1}
-- Those functions are found only in their own schema, and hide nobody's.
SELECT _pg_char_max_length(1043, 13);
-- => ERROR:  42883
SELECT * FROM pg_catalog._pg_expandarray(ARRAY[7]);
-- => ERROR:  42883
SET search_path = public, information_schema;
CREATE VIEW expanded AS SELECT x FROM _pg_expandarray(ARRAY[7]);
CREATE FUNCTION _pg_char_max_length(oid, int) RETURNS int LANGUAGE sql AS 'SELECT -1';
SELECT _pg_char_max_length(1043, 13), information_schema._pg_char_max_length(1043, 13);
-- => -1|9
SET search_path = information_schema, public;
SELECT _pg_char_max_length(1043, 13);
-- => 9
RESET search_path;
SELECT _pg_char_max_length(1043, 13), x, pg_get_viewdef('expanded') LIKE '%information_schema._pg_expandarray(%' FROM expanded;
-- => -1|7|t
CREATE VIEW sums AS SELECT sum(d) FROM kinds;
CREATE SEQUENCE counter;
CREATE TABLE t (k int);
CREATE FUNCTION depth() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  INSERT INTO t VALUES (TG_ARGV[0]::int + pg_trigger_depth());
  IF TG_ARGV[0] = '10' THEN DELETE FROM parent; END IF;
  IF TG_ARGV[0] = '90' THEN RAISE 'no'; END IF;
  RETURN OLD;
END $$;
CREATE TRIGGER instead INSTEAD OF UPDATE OR DELETE ON sums FOR EACH ROW EXECUTE FUNCTION depth(10);
SELECT name, pg_relation_is_updatable(name::regclass, true), pg_relation_is_updatable(name::regclass, false),
    pg_column_is_updatable(name::regclass, 1::int2, true), pg_column_is_updatable(name::regclass, 0::int2, true)
    FROM unnest('{kinds,sums,counter,ordered}'::text[]) name;
-- => kinds|28|28|t|f
-- => sums|20|0|t|f
-- => counter|0|0|f|f
-- => ordered|0|0|f|f

-- A foreign key's action counts as a trigger, but what it queues fires after it.
CREATE TABLE parent (id int PRIMARY KEY);
CREATE TABLE child (id int REFERENCES parent ON DELETE CASCADE);
CREATE TRIGGER a BEFORE DELETE ON child FOR EACH ROW EXECUTE FUNCTION depth(20);
CREATE TRIGGER b AFTER DELETE ON child FOR EACH ROW EXECUTE FUNCTION depth(30);
CREATE TRIGGER c AFTER DELETE ON child FOR EACH ROW WHEN (pg_trigger_depth() = 1) EXECUTE FUNCTION depth(40);
CREATE TRIGGER d AFTER DELETE ON parent FOR EACH ROW WHEN (pg_trigger_depth() = 0) EXECUTE FUNCTION depth(50);
CREATE TRIGGER e AFTER DELETE ON parent EXECUTE FUNCTION depth(60);
CREATE TRIGGER f BEFORE TRUNCATE ON child EXECUTE FUNCTION depth(90);
CREATE PROCEDURE refill() LANGUAGE sql AS 'DELETE FROM t; INSERT INTO parent VALUES (1); INSERT INTO child VALUES (1)';
CALL refill();
DELETE FROM parent;
-- => DELETE 1
SELECT array_agg(k ORDER BY k) FROM t;
-- => {22,31,41,51,61}
CALL refill();
DELETE FROM sums;
-- => DELETE 1
SELECT array_agg(k ORDER BY k) FROM t;
-- => {11,23,32,62}
TRUNCATE child;
-- => ERROR:  P0001
SELECT pg_trigger_depth();
-- => 0

-- pg-boss reads these, and a migration goes on without an extension.
SELECT current_setting('autovacuum_naptime')::interval, current_setting('autovacuum_vacuum_threshold')::int,
    current_setting('autovacuum_vacuum_scale_factor')::float8;
-- => 00:01:00|50|0.2
SET autovacuum = off;
-- => ERROR:  55P02
DO $$ BEGIN CREATE EXTENSION unheard_of; EXCEPTION WHEN OTHERS THEN NULL; END $$;
SELECT count(*), count(checkpoints_req + buffers_clean + buffers_alloc), count(stats_reset) FROM pg_stat_bgwriter;
-- => 1|1|1
SELECT pg_wal_lsn_diff(pg_current_wal_lsn(), replay_lsn) FROM pg_stat_replication;

-- dbt names a column by its database.
DO $$ BEGIN
  EXECUTE format('UPDATE %1$I.public.t SET k = -%1$I.public.t.k WHERE %1$I.public.t.k > 60', current_database());
  EXECUTE format('INSERT INTO t SELECT %I.public.t.* FROM t WHERE k < 0', current_database());
END $$;
SELECT k FROM t WHERE k < 0;
-- => -62
-- => -62
SELECT elsewhere.public.t.k FROM t;
-- => ERROR:  0A000
SELECT a.b.public.t.k FROM t;
-- => ERROR:  42601
