-- To lock a view is to lock its tables, with the rights that reading it has.
CREATE TABLE secret (name text, n int);
INSERT INTO secret VALUES ('a', 1);
-- => INSERT 0 1
CREATE VIEW as_owner AS TABLE secret;
CREATE VIEW as_caller WITH (security_invoker) AS TABLE secret;
CREATE ROLE locksmith;
GRANT ALL ON as_owner, as_caller TO locksmith;
BEGIN;
SET ROLE locksmith;
LOCK as_owner;
LOCK as_caller;
-- => ERROR:  42501
ROLLBACK;
DROP VIEW as_owner, as_caller;

-- An index's function runs as the table's owner, whoever builds the index.
CREATE FUNCTION guarded(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN ASSERT current_user = 'locksmith'; RETURN $1; END $$;
CREATE TABLE door (n int) PARTITION BY LIST (n);
CREATE TABLE any_door PARTITION OF door DEFAULT;
INSERT INTO door VALUES (1);
-- => INSERT 0 1
ALTER TABLE any_door OWNER TO locksmith;
CREATE INDEX ON door (guarded(n));
REINDEX TABLE any_door;
DROP TABLE door;

-- A membership, as pg_dumpall writes it.
CREATE ROLE apprentice;
GRANT locksmith TO apprentice GRANTED BY baton;
SELECT pg_has_role('apprentice', 'locksmith', 'member');
-- => t
DROP ROLE apprentice;
DROP ROLE locksmith;

-- A field may be written as a call, even if a function has its name.
SELECT name(s), n(s) FROM secret s;
-- => a|1

-- A returned row's fields get no casts, and diagnostics go only into scalars.
CREATE FUNCTION untyped() RETURNS secret LANGUAGE plpgsql AS $$ BEGIN RETURN ('a', 1); END $$;
SELECT untyped();
-- => ERROR:  42804
CREATE FUNCTION fetched() RETURNS SETOF secret LANGUAGE plpgsql AS $$ DECLARE r record; s secret := ('c', NULL); BEGIN SELECT 'a', 1 INTO r; RETURN NEXT r; RETURN NEXT s; RETURN QUERY SELECT NULL, 2; END $$;
SELECT fetched();
-- => (a,1)
-- => (c,)
-- => (,2)
DO $$ DECLARE s secret; BEGIN GET DIAGNOSTICS s = ROW_COUNT; END $$;
-- => ERROR:  42601
