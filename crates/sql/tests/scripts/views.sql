CREATE TABLE t (k int PRIMARY KEY, unused int, v text);
CREATE TABLE u (k int, w text);
INSERT INTO t VALUES (1, 0, 'a'), (2, 0, 'b');
-- => INSERT 0 2
INSERT INTO u VALUES (1, 'x');
-- => INSERT 0 1
CREATE VIEW whole AS SELECT * FROM u;
CREATE VIEW joined (key) AS SELECT t.k, v, w FROM t LEFT JOIN u ON u.k = t.k;
CREATE VIEW on_top AS WITH t AS (SELECT key FROM joined) SELECT count(*) AS n, 'it''''s' AS s FROM t;
SELECT * FROM joined ORDER BY key;
-- => 1|a|x
-- => 2|b|NULL
SELECT * FROM on_top;
-- => 2|it''s
CREATE VIEW bad AS SELECT k, k FROM t;
-- => ERROR:  42701
CREATE VIEW bad (a, b) AS SELECT 1;
-- => ERROR:  42601
CREATE VIEW bad AS SELECT * FROM missing;
-- => ERROR:  42P01
CREATE VIEW whole AS SELECT 1;
-- => ERROR:  42P07
-- A view means what it meant when it was made.
ALTER TABLE u ADD extra int;
SELECT * FROM whole;
-- => 1|x
ALTER TABLE t RENAME v TO value;
ALTER TABLE t RENAME TO renamed;
CREATE TABLE t (k int, v text);
ALTER TABLE renamed DROP unused;
ALTER VIEW joined RENAME TO pairs;
SELECT * FROM pairs ORDER BY key;
-- => 1|a|x
-- => 2|b|NULL
CREATE SCHEMA other;
ALTER TABLE u SET SCHEMA other;
SET search_path = other;
SELECT * FROM public.on_top;
-- => 2|it''s
RESET search_path;
CREATE OR REPLACE VIEW whole AS SELECT k, w, extra FROM other.u;
CREATE OR REPLACE VIEW whole AS SELECT k FROM other.u;
-- => ERROR:  42P16
CREATE OR REPLACE VIEW t AS SELECT 1;
-- => ERROR:  42809
SELECT * FROM whole;
-- => 1|x|NULL
-- What it uses stays.
ALTER TABLE renamed DROP value;
-- => ERROR:  2BP01
ALTER TABLE renamed ALTER value TYPE varchar(5);
-- => ERROR:  0A000
DROP TABLE renamed;
-- => ERROR:  2BP01
DROP VIEW pairs;
-- => ERROR:  2BP01
DROP TABLE pairs;
-- => ERROR:  42809
CREATE INDEX ON pairs (key);
-- => ERROR:  42809
ALTER TABLE other.u DROP extra CASCADE;
SELECT * FROM whole;
-- => ERROR:  42P01
SELECT * FROM on_top;
-- => 2|it''s
DROP VIEW pairs, on_top;
CREATE VIEW last AS SELECT k FROM other.u UNION SELECT k FROM renamed;
DROP SCHEMA other CASCADE;
SELECT * FROM last;
-- => ERROR:  42P01
-- A view that groups by a primary key needs it.
CREATE VIEW grouped AS SELECT k, value FROM renamed GROUP BY k;
ALTER TABLE renamed DROP CONSTRAINT t_pkey;
-- => ERROR:  2BP01
ALTER TABLE renamed DROP CONSTRAINT t_pkey CASCADE;
SELECT * FROM grouped;
-- => ERROR:  42P01
