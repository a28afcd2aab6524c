-- GIN indexes: their definitions. `sessions/inverted.rs` compares what they find with what a scan does.
CREATE TABLE job (id int PRIMARY KEY, args jsonb, tags varchar(9)[], note text, plain json[]);
INSERT INTO job VALUES (1, '{"to": {"id": 1.0}, "at": [1, 2]}', '{a,b}', 'x y'), (2, '["to", {}]', '{}', 'y'), (3, NULL, '{NULL}', NULL);
-- => INSERT 0 3
CREATE INDEX ON job USING gin (args);
CREATE INDEX by_path ON job USING GIN (args jsonb_path_ops) WHERE id > 0;
CREATE INDEX CONCURRENTLY by_both ON job USING gin (tags array_ops, args jsonb_ops);
CREATE INDEX by_words ON job USING gin (string_to_array(note, ' '));
CREATE INDEX ON job USING gin (note);
-- => ERROR:  42704
CREATE INDEX ON job USING gin (tags jsonb_ops);
-- => ERROR:  42804
CREATE INDEX ON job USING gin (note text_pattern_ops);
-- => ERROR:  42704
CREATE INDEX ON job (args jsonb_path_ops);
-- => ERROR:  42704
CREATE INDEX ON job USING gin (args DESC);
-- => ERROR:  0A000
CREATE INDEX ON job USING gin (args) INCLUDE (id);
-- => ERROR:  0A000
CREATE UNIQUE INDEX ON job USING gin (args);
-- => ERROR:  0A000
ALTER TABLE job ADD UNIQUE USING INDEX by_both;
-- => ERROR:  42809
SELECT pg_get_indexdef(c.oid), amname, opcname, opcdefault FROM pg_index JOIN pg_class c ON c.oid = indexrelid JOIN pg_am a ON a.oid = relam
  JOIN pg_opclass o ON o.oid = indclass[0] WHERE indrelid = 'job'::regclass ORDER BY 1;
-- => CREATE INDEX by_both ON public.job USING gin (tags, args)|gin|array_ops|t
-- => CREATE INDEX by_path ON public.job USING gin (args jsonb_path_ops) WHERE (id > 0)|gin|jsonb_path_ops|f
-- => CREATE INDEX by_words ON public.job USING gin (string_to_array(note, ' '::text))|gin|array_ops|t
-- => CREATE INDEX job_args_idx ON public.job USING gin (args)|gin|jsonb_ops|t
-- => CREATE UNIQUE INDEX job_pkey ON public.job USING btree (id)|btree|int4_ops|t
SELECT id FROM job WHERE args @> '{"to": {"id": 1}}';
-- => 1
SELECT id FROM job WHERE args ? 'to' ORDER BY id DESC;
-- => 2
-- => 1
SELECT id FROM job WHERE tags <@ '{a,b,c}' ORDER BY tags;
-- => 2
-- => 1
SELECT id FROM job WHERE string_to_array(note, ' ') && '{y}' ORDER BY 1;
-- => 1
-- => 2
SELECT a.id, b.id FROM job a JOIN job b ON b.tags @> a.tags ORDER BY 1, 2;
-- => 1|1
-- => 2|1
-- => 2|2
-- => 2|3
INSERT INTO job VALUES (1, '{"to": 2}'), (4, '{"to": 2}') ON CONFLICT (id) DO UPDATE SET args = excluded.args;
-- => INSERT 0 2
UPDATE job SET id = id + 10, args = args || '{"seen": true}' WHERE args @> '{"to": 2}';
-- => UPDATE 2
ALTER TABLE job ALTER args TYPE text;
-- => ERROR:  42704
ALTER TABLE job ALTER tags TYPE text[], DROP CONSTRAINT job_pkey;
REINDEX INDEX CONCURRENTLY by_both;
CREATE TABLE job_copy (LIKE job INCLUDING ALL);
INSERT INTO job_copy SELECT * FROM job;
-- => INSERT 0 4
SELECT id FROM job_copy WHERE args ?& '{to,seen}' AND tags @> '{b}';
-- => 11
SELECT count(*) FROM pg_indexes WHERE indexdef LIKE '%USING gin%';
-- => 8
CREATE TABLE tuned (j jsonb);
CREATE INDEX ON tuned USING gin (j) WITH (fastupdate = off, gin_pending_list_limit = 128);
