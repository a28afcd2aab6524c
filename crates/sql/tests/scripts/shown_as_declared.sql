-- An index keeps its operator classes.
CREATE TABLE t (a varchar(9), b text, c char(3), n int);
CREATE INDEX one ON t (a varchar_pattern_ops);
CREATE INDEX two ON t (b pg_catalog.text_pattern_ops DESC NULLS LAST, n NULLS FIRST, c bpchar_pattern_ops NULLS FIRST);
CREATE UNIQUE INDEX three ON t (LOWER(b) text_pattern_ops);
REINDEX INDEX CONCURRENTLY one;
ALTER TABLE t ALTER a TYPE text;
CREATE TABLE copied (LIKE t INCLUDING INDEXES);
SELECT indexdef FROM pg_indexes WHERE schemaname = 'public' ORDER BY indexname;
-- => CREATE INDEX copied_a_idx ON public.copied USING btree (a varchar_pattern_ops)
-- => CREATE INDEX copied_b_n_c_idx ON public.copied USING btree (b text_pattern_ops DESC NULLS LAST, n NULLS FIRST, c bpchar_pattern_ops NULLS FIRST)
-- => CREATE UNIQUE INDEX copied_lower_idx ON public.copied USING btree (lower(b) text_pattern_ops)
-- => CREATE INDEX one ON public.t USING btree (a varchar_pattern_ops)
-- => CREATE UNIQUE INDEX three ON public.t USING btree (lower(b) text_pattern_ops)
-- => CREATE INDEX two ON public.t USING btree (b text_pattern_ops DESC NULLS LAST, n NULLS FIRST, c bpchar_pattern_ops NULLS FIRST)
SELECT opcname, opcdefault, pg_get_indexdef(indexrelid, at + 1, true) FROM pg_index, generate_series(0, 2) at, pg_opclass
WHERE indexrelid = 'two'::regclass AND pg_opclass.oid = indclass[at] ORDER BY at;
-- => text_pattern_ops|f|b
-- => int4_ops|t|n
-- => bpchar_pattern_ops|f|c

-- A class must suit its type, and a constraint could not show one.
CREATE INDEX ON t (n text_pattern_ops);
-- => ERROR:  42804
CREATE INDEX ON t (c text_pattern_ops);
-- => ERROR:  42804
ALTER TABLE t ALTER a TYPE int USING 1;
-- => ERROR:  42804
CREATE UNIQUE INDEX four ON t (b text_pattern_ops);
ALTER TABLE t ADD UNIQUE USING INDEX four;
-- => ERROR:  42809

-- A default has the form that tools look for.
CREATE TABLE d (
    a timestamptz DEFAULT current_timestamp, b date DEFAULT Current_Date, c timestamp DEFAULT localtimestamp(3),
    d name DEFAULT current_user, e timestamptz DEFAULT NOW(), f uuid DEFAULT GEN_RANDOM_UUID(),
    g date DEFAULT date '2030-1-2', h interval DEFAULT interval '1 day', i text DEFAULT CAST('it''s' AS text),
    j text DEFAULT 'NOW() current_date', "user" name, "Now" date, CHECK (ISFINITE("Now")));
SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef WHERE adrelid = 'd'::regclass ORDER BY adnum;
-- => CURRENT_TIMESTAMP
-- => CURRENT_DATE
-- => LOCALTIMESTAMP(3)
-- => CURRENT_USER
-- => now()
-- => gen_random_uuid()
-- => '2030-01-02'::date
-- => '1 day'::interval
-- => 'it''s'::text
-- => 'NOW() current_date'::text
SELECT column_default FROM information_schema.columns WHERE table_name = 'd' AND column_name IN ('a', 'g') ORDER BY column_name;
-- => CURRENT_TIMESTAMP
-- => '2030-01-02'::date
SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE conrelid = 'd'::regclass;
-- => CHECK (isfinite("Now"))
CREATE TABLE tiny (a float8 DEFAULT 1.0e-07, b float8 DEFAULT -1E3, c numeric DEFAULT .50, d text DEFAULT 5., e int DEFAULT 7);
SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef WHERE adrelid = 'tiny'::regclass ORDER BY adnum;
-- => 0.00000010
-- => '-1000'::numeric
-- => 0.50
-- => '5'::numeric
-- => 7

-- Columns and indexes keep their collations.
CREATE TABLE sorted (gone int, a text COLLATE "C", b varchar(5) COLLATE pg_catalog."POSIX", c text COLLATE "default", d text COLLATE "C", e text);
ALTER TABLE sorted DROP gone, ALTER d TYPE text, ALTER e TYPE text COLLATE "C", ADD f text COLLATE ucs_basic;
CREATE INDEX mixed ON sorted (a COLLATE "C", a COLLATE "default", b, c COLLATE "C" text_pattern_ops DESC, lower(c) COLLATE "POSIX");
CREATE TABLE alike (LIKE sorted INCLUDING INDEXES);
SELECT attname, collname FROM pg_attribute JOIN pg_collation c ON c.oid = attcollation WHERE attrelid = 'alike'::regclass AND NOT attisdropped ORDER BY attnum;
-- => a|C
-- => b|POSIX
-- => c|default
-- => d|default
-- => e|C
-- => f|ucs_basic
SELECT column_name, collation_schema, collation_name FROM information_schema.columns WHERE table_name = 'sorted' ORDER BY column_name;
-- => a|pg_catalog|C
-- => b|pg_catalog|POSIX
-- => c|NULL|NULL
-- => d|NULL|NULL
-- => e|pg_catalog|C
-- => f|pg_catalog|ucs_basic
SELECT split_part(pg_get_indexdef(indexrelid), 'btree', 2), indcollation FROM pg_index WHERE indrelid = 'sorted'::regclass;
-- =>  (a, a COLLATE "default", b, c COLLATE "C" text_pattern_ops DESC, lower(c) COLLATE "POSIX")|950 100 951 950 951
CREATE INDEX ON t (n COLLATE "C");
-- => ERROR:  42804
CREATE UNIQUE INDEX five ON sorted (d COLLATE "C");
ALTER TABLE sorted ADD UNIQUE USING INDEX five;
-- => ERROR:  42809
ALTER TABLE sorted ALTER d TYPE int USING 1;
-- => ERROR:  42804

-- An index's collation that its column has too is the column's, and so holds up no change.
CREATE TABLE retyped (d text, n name);
CREATE INDEX ON retyped (d COLLATE "C");
ALTER TABLE retyped ALTER d TYPE text COLLATE "C";
ALTER TABLE retyped ALTER d TYPE int USING d::int;
CREATE UNIQUE INDEX by_name ON retyped (n COLLATE "C");
ALTER TABLE retyped ADD UNIQUE USING INDEX by_name;
