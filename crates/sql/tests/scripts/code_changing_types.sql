-- A field is known by its column, and not by its name.
CREATE TABLE t (a int, b int);
DO $$ DECLARE r t := ROW(1, 2); BEGIN ALTER TABLE t DROP b, ADD c int; ASSERT r::text = '(1,)'; END $$;
DO $$ DECLARE r t := ROW(1, 2); BEGIN ALTER TABLE t DROP c, ADD c int; ASSERT r::text = '(1,)'; END $$;
DO $$ DECLARE r t := ROW(1, 2); BEGIN
    EXECUTE 'ALTER TABLE t RENAME a TO x; ALTER TABLE t RENAME c TO a; ALTER TABLE t RENAME x TO c';
    ASSERT r::text = '(1,2)';
END $$;

-- The elements that a loop has yet to reach follow too.
CREATE TYPE pair AS (n int, label text);
DO $$ DECLARE r pair; seen text := ''; BEGIN
    FOREACH r IN ARRAY ARRAY[(1, 'x'), (2, 'y')]::pair[] LOOP
        seen := seen || r.label;
        IF seen = 'x' THEN ALTER TYPE pair DROP ATTRIBUTE n; END IF;
    END LOOP;
    ASSERT seen = 'xy';
END $$;

-- A rollback takes a new field away again.
DO $$ DECLARE r t; BEGIN
    ALTER TABLE t ADD d int; r := ROW(1, 2, 3); ROLLBACK;
    ASSERT r::text = '(1,2)';
    BEGIN
        ALTER TABLE t ADD d int; r := ROW(4, 5, 6); RAISE 'undo';
    EXCEPTION WHEN raise_exception THEN ASSERT r::text = '(4,5)';
    END;
END $$;

-- So does a row in a variable of type record, and a row within an untyped one.
DO $$ DECLARE r record := ROW(1, 2)::t; typed t; BEGIN
    ALTER TABLE t DROP c; typed := r; ASSERT typed.a = 2 AND r.a = 2;
    r := ROW(ROW(typed)); ROLLBACK; r := r.f1; ASSERT (r.f1).a = 2;
END $$;
