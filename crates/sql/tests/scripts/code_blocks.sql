-- Blocks tell what they have computed by adding to this table.
CREATE TABLE said (n serial PRIMARY KEY, what text);
PREPARE said AS WITH gone AS (DELETE FROM said RETURNING *) SELECT what FROM gone ORDER BY n;
CREATE TABLE account (id int PRIMARY KEY, owner text, balance numeric(8,2) CHECK (balance >= 0));
INSERT INTO account VALUES (1, 'ann', 10), (2, 'bob', 20), (3, NULL, 30);
-- => INSERT 0 3

-- Declarations, scopes and labels.
DO $$
<<top>>
DECLARE
    a int := 1;
    b CONSTANT numeric(4,1) NOT NULL DEFAULT a + 0.26;
    c ALIAS FOR a;
BEGIN
    DECLARE a text := a || 'x';
    BEGIN
        c := c + 1;
        top.a := top.a * 10;
        INSERT INTO said (what) VALUES (concat_ws(' ', a, top.a, b, found));
    END;
    FOR i IN 1..2 LOOP
        DECLARE fresh int; BEGIN INSERT INTO said (what) VALUES (fresh); fresh := i; END;
    END LOOP;
END $$;
EXECUTE said;
-- => 1x 20 1.3 f
-- => NULL
-- => NULL
DO $$ DECLARE a CONSTANT int := 1; BEGIN a := 2; END $$;
-- => ERROR:  22005
DO $$ DECLARE a int NOT NULL; BEGIN END $$;
-- => ERROR:  22004
DO $$ DECLARE a int NOT NULL := 1; BEGIN a := NULL; END $$;
-- => ERROR:  22004
DO $$ BEGIN IF false THEN nobody := 1; END IF; END $$;
-- => ERROR:  42601
DO $$ DECLARE a nothing; BEGIN END $$;
-- => ERROR:  42704
DO $$ DECLARE a void; BEGIN END $$;
-- => ERROR:  0A000
DO $$ BEGIN IF false THEN PERFORM nothing FROM nowhere; END IF; END $$;
DO $$ BEGIN RETURN 1; END $$;
-- => ERROR:  42804
DO $$ BEGIN RETURN NEXT 1; END $$;
-- => ERROR:  42804
DO $$ BEGIN PERFORM $1; END $$;
-- => ERROR:  42P02
DO LANGUAGE cobol 'x';
-- => ERROR:  42704

-- Assignments convert by casts, or else through text.
DO $$
DECLARE i int := 2.5; t varchar(3) := 12; b bool := 1; d date := '2024-02-' || 29; a int[] := '{1,2}';
BEGIN
    INSERT INTO said (what) VALUES (concat_ws(' ', i, t, b, d, a));
    i := sum(balance) FROM account;
    t := owner FROM account WHERE id = 9;
    IF 'yes' THEN INSERT INTO said (what) VALUES (concat_ws(' ', i, t IS NULL)); END IF;
END $$;
EXECUTE said;
-- => 3 12 t 2024-02-29 {1,2}
-- => 60 t
DO $$ DECLARE t varchar(3) := 'four'; BEGIN END $$;
-- => ERROR:  22001
DO $$ DECLARE i int2 := 40000; BEGIN END $$;
-- => ERROR:  22003
DO $$ DECLARE i int := id FROM account; BEGIN END $$;
-- => ERROR:  21000
DO $$ DECLARE i int := 1, 2; BEGIN END $$;
-- => ERROR:  42601
DO $$ DECLARE i int := 2147483647; wide bigint; BEGIN wide := (i + 1)::bigint; END $$;
-- => ERROR:  22003
DO $$ DECLARE i int := -2147483647; BEGIN i := i - 1; ASSERT i % -1 = 0 AND i / 3 = -715827882; i := i / -1; END $$;
-- => ERROR:  22003
DO $$ DECLARE i int; zero int := 0; BEGIN i := i + 1; IF i < 1 THEN RETURN; END IF; i := 1 % zero; END $$;
-- => ERROR:  22012
DO $$
DECLARE a int[]; b int[]; c int[] := '[5:5]={1}';
BEGIN
    FOR i IN 1..3 LOOP b := a; a := a || cardinality(a); c := array_append(c, i); END LOOP;
    INSERT INTO said (what) VALUES (concat(a, b, c));
END $$;
EXECUTE said;
-- => {NULL,1,2}{NULL,1}[5:8]={1,1,2,3}

-- Branches and loops.
DO $$
DECLARE trace text := ''; n int := 0; x int;
BEGIN
    FOR i IN REVERSE 10..1 BY 4 LOOP trace := trace || i || ','; i := 0; END LOOP;
    FOR i IN 2147483646..2147483647 LOOP trace := trace || i || ','; END LOOP;
    FOR i IN 2..1 LOOP trace := 'never'; END LOOP;
    trace := trace || found;
    <<rows>>
    WHILE n < 9 LOOP
        n := n + 1;
        FOREACH x IN ARRAY ARRAY[1, NULL, 3] LOOP
            CONTINUE WHEN x IS NULL;
            CONTINUE rows WHEN n = 2;
            EXIT rows WHEN n = 4;
            trace := trace || ' ' || n || x;
        END LOOP;
    END LOOP;
    <<part>> BEGIN LOOP EXIT part; END LOOP; trace := 'never'; END;
    FOR i IN 0..3 LOOP
        CASE nullif(i, 0) WHEN 1, 2 THEN trace := trace || ' low'; WHEN NULL THEN trace := 'never'; ELSE trace := trace || ' other'; END CASE;
        IF i = 0 THEN trace := trace || 'A'; ELSIF NULL THEN trace := 'never'; ELSIF i = 1 THEN trace := trace || 'B'; ELSE NULL; END IF;
    END LOOP;
    INSERT INTO said (what) VALUES (trace);
    RETURN;
    INSERT INTO said (what) VALUES ('never');
END $$;
EXECUTE said;
-- => 10,6,2,2147483646,2147483647,false 11 13 31 33 otherA lowB low other
DO $$ BEGIN CASE WHEN false THEN NULL; END CASE; END $$;
-- => ERROR:  20000
DO $$ BEGIN FOR i IN 1..NULL LOOP END LOOP; END $$;
-- => ERROR:  22004
DO $$ BEGIN FOR i IN 1..2 BY 0 LOOP END LOOP; END $$;
-- => ERROR:  22023
DO $$ DECLARE x int; BEGIN FOREACH x IN ARRAY NULL::int[] LOOP END LOOP; END $$;
-- => ERROR:  22004
DO $$ DECLARE x int; BEGIN FOREACH x IN ARRAY 1 LOOP END LOOP; END $$;
-- => ERROR:  42804

-- Records and arrays. A field rounds as the column that it came from does.
DO $$
DECLARE r record; copy record; a numeric(3,1)[]; b numeric[];
BEGIN
    SELECT * INTO r FROM account WHERE id = 1;
    copy := r;
    r.balance := r.balance * 1.0149;
    copy.owner := 7;
    INSERT INTO said (what) VALUES (r::text || copy::text), (r.owner);
    FOR i IN 1..2 LOOP
        IF i = 1 THEN SELECT 1 AS x, 2 AS y INTO r; ELSE SELECT 3 AS y, 4 AS x INTO r; END IF;
        INSERT INTO said (what) VALUES (r.x);
    END LOOP;
    a[3] := 1.26;
    b := a;
    a[1] := '2';
    a[a[1] + 3] := NULL;
    INSERT INTO said (what) VALUES (a::text || b::text);
END $$;
EXECUTE said;
-- => (1,ann,10.15)(1,7,10.00)
-- => ann
-- => 1
-- => 4
-- => {2.0,NULL,1.3,NULL,NULL}[3:3]={1.3}
DO $$ DECLARE r record; BEGIN PERFORM r.x; END $$;
-- => ERROR:  55000
DO $$ DECLARE r record; BEGIN r.x := 1; END $$;
-- => ERROR:  55000
DO $$ DECLARE r record := ROW(1); BEGIN PERFORM r.x; END $$;
-- => ERROR:  42703
DO $$ DECLARE r record := ROW(1); BEGIN r.x := 1; END $$;
-- => ERROR:  42703
DO $$ DECLARE a int[]; BEGIN a[NULL] := 1; END $$;
-- => ERROR:  22004
DO $$ DECLARE a int; BEGIN a[1] := 1; END $$;
-- => ERROR:  42804
DO $$ DECLARE a int[] := '{1}'; BEGIN a[2000000000] := 1; END $$;
-- => ERROR:  54000

-- INTO, FOUND and ROW_COUNT.
DO $$
DECLARE a int := 5; b text := 'old'; n bigint; r record; trace text := '';
BEGIN
    SELECT id INTO a, b FROM account ORDER BY id DESC;
    GET DIAGNOSTICS n = ROW_COUNT;
    trace := format('%s %L %s %s', a, b, found, n);
    SELECT id, owner INTO r FROM account WHERE false;
    trace := trace || format(', %s %L %s', r, r.id, found);
    UPDATE account SET balance = balance WHERE id < 3;
    GET DIAGNOSTICS n = ROW_COUNT;
    trace := trace || format(', %s %s', found, n);
    EXECUTE 'SELECT 1 WHERE false';
    GET DIAGNOSTICS n = ROW_COUNT;
    trace := trace || format(', %s %s', found, n);
    PERFORM FROM account;
    GET DIAGNOSTICS n = ROW_COUNT;
    FOR a, b IN SELECT id, owner FROM account WHERE false LOOP END LOOP;
    trace := trace || format(', %s %L %s', n, a, found);
    FOR r IN UPDATE account SET balance = balance + 1 WHERE id = 3 RETURNING * LOOP END LOOP;
    INSERT INTO said (what) VALUES (trace || format(', %s %s', r, found));
END $$;
EXECUTE said;
-- => 3 NULL t 1, (,) NULL f, t 2, t 0, 3 NULL f, (3,,31.00) t
DO $$ DECLARE a int; BEGIN SELECT id INTO STRICT a FROM account; END $$;
-- => ERROR:  P0003
DO $$ DECLARE a int; BEGIN SELECT id INTO STRICT a FROM account WHERE false; END $$;
-- => ERROR:  P0002
DO $$ DECLARE a int; BEGIN UPDATE account SET owner = owner RETURNING id INTO a; END $$;
-- => ERROR:  P0003
DO $$ DECLARE a int; BEGIN UPDATE account SET owner = owner INTO a; END $$;
-- => ERROR:  42601
DO $$ BEGIN SELECT 1; END $$;
-- => ERROR:  42601

-- A name that could be a variable or a column.
DO $$ DECLARE id int := 2; BEGIN PERFORM FROM account WHERE id = 1; END $$;
-- => ERROR:  42702
DO $$ #variable_conflict use_variable
DECLARE id int := 7; BEGIN INSERT INTO said (what) SELECT id + account.id FROM account WHERE owner = 'ann'; END $$;
DO $$ #variable_conflict use_column
<<me>> DECLARE id int := 7; BEGIN INSERT INTO said (what) SELECT id * 100 + me.id FROM account WHERE owner = 'ann'; END $$;
EXECUTE said;
-- => 8
-- => 107

-- A loop reads its query as of its start, and each other statement sees all that came before.
DO $$
DECLARE r record;
BEGIN
    FOR r IN SELECT * FROM account ORDER BY id LOOP
        INSERT INTO account VALUES (r.id + 10, 'new', 0);
        INSERT INTO said (what) SELECT r.id || ' of ' || count(*) FROM account;
    END LOOP;
    DELETE FROM account WHERE id > 10;
END $$;
EXECUTE said;
-- => 1 of 4
-- => 2 of 5
-- => 3 of 6

-- A handler undoes its block's writes, settings and cursors, and no variable.
DO $$
DECLARE n int := 1; c refcursor := 'inner'; state text; name text; detail text;
BEGIN
    UPDATE account SET balance = 5 WHERE id = 1;
    BEGIN
        n := 2;
        UPDATE account SET balance = 6 WHERE id = 1;
        SET LOCAL application_name = 'undone';
        CREATE TABLE undone ();
        OPEN c FOR SELECT 1;
        UPDATE account SET balance = -1 WHERE id = 2;
    EXCEPTION
        WHEN unique_violation OR division_by_zero THEN n := 0;
        WHEN integrity_constraint_violation THEN
            GET STACKED DIAGNOSTICS state = RETURNED_SQLSTATE, name = CONSTRAINT_NAME, detail = TABLE_NAME;
            INSERT INTO said (what) VALUES (concat_ws(' ', n, sqlstate, state, name, detail));
    END;
    OPEN c FOR SELECT 2;
    INSERT INTO said (what) SELECT concat_ws(' ', balance, current_setting('application_name') = 'undone', to_regclass('undone')) FROM account WHERE id = 1;
    FOR i IN 1..3 LOOP
        BEGIN
            INSERT INTO said (what) VALUES ('turn ' || i);
            CONTINUE WHEN i = 1;
            BEGIN
                PERFORM 1 / (i - 2);
            EXCEPTION WHEN SQLSTATE '22012' THEN
                BEGIN RAISE no_data_found; EXCEPTION WHEN OTHERS THEN NULL; END;
                RAISE;
            END;
        EXCEPTION WHEN OTHERS THEN INSERT INTO said (what) VALUES (sqlerrm);
        END;
    END LOOP;
END $$;
EXECUTE said;
-- => 2 23514 23514 account_balance_check account
-- => 5.00 f
-- => turn 1
-- => division by zero
-- => turn 3
DO $$ DECLARE n int := 1 / 0; BEGIN EXCEPTION WHEN OTHERS THEN NULL; END $$;
-- => ERROR:  22012
DO $$ BEGIN RAISE 'x'; EXCEPTION WHEN raise_exception THEN PERFORM 1 / 0; WHEN OTHERS THEN NULL; END $$;
-- => ERROR:  22012
DO $$ BEGIN EXCEPTION WHEN no_such_thing THEN NULL; END $$;
-- => ERROR:  42704
DO $$ BEGIN RAISE; END $$;
-- => ERROR:  0Z002
DO $$ DECLARE t text; BEGIN GET STACKED DIAGNOSTICS t = MESSAGE_TEXT; END $$;
-- => ERROR:  0Z002
-- An error that passes a block undoes all since the client's own savepoint.
BEGIN;
SAVEPOINT mine;
DO $$ BEGIN INSERT INTO said (what) VALUES ('lost'); BEGIN RAISE 'x'; EXCEPTION WHEN no_data_found THEN NULL; END; END $$;
-- => ERROR:  P0001
ROLLBACK TO mine;
COMMIT;
EXECUTE said;

-- RAISE and ASSERT.
DO $$
DECLARE a text; b text; c text; d text; e text; f text;
BEGIN
    BEGIN
        RAISE '% is 100%% of %, % in %', 1.50, NULL, ROW(1, 'a b'), 'account'::regclass USING ERRCODE = 'PAY01', DETAIL = 'd', HINT = 1 + 1, COLUMN = 'c', DATATYPE = 't', SCHEMA = 's';
    EXCEPTION WHEN SQLSTATE 'PA000' THEN
        GET STACKED DIAGNOSTICS a = PG_EXCEPTION_DETAIL, b = PG_EXCEPTION_HINT, c = COLUMN_NAME, d = PG_DATATYPE_NAME, e = SCHEMA_NAME, f = PG_EXCEPTION_CONTEXT;
        INSERT INTO said (what) VALUES (concat_ws('|', sqlstate, sqlerrm, a, b, c, d, e, f));
    END;
END $$;
EXECUTE said;
-- => PAY01|1.50 is 100% of <NULL>, (1,"a b") in account|d|2|c|t|s|PL/pgSQL function inline_code_block line 5 at RAISE
DO $$ BEGIN RAISE EXCEPTION USING ERRCODE = 'check_violation'; END $$;
-- => ERROR:  23514
DO $$ BEGIN RAISE WARNING 'w'; RAISE INFO 'i'; RAISE NOTICE 'n'; RAISE WARNING SQLSTATE '22012'; END $$;
-- => WARNING:  01000
-- => INFO:  00000
-- => WARNING:  22012
DO $$ BEGIN RAISE 'x' USING MESSAGE = 'y'; END $$;
-- => ERROR:  42601
DO $$ BEGIN RAISE 'x' USING HINT = NULL; END $$;
-- => ERROR:  22004
DO $$ BEGIN RAISE 'x' USING ERRCODE = 'nothing'; END $$;
-- => ERROR:  42704
DO $$ BEGIN RAISE admin_shutdown; END $$;
-- => ERROR:  57P01
DO $$ BEGIN RAISE admin_shutdown; EXCEPTION WHEN OTHERS THEN NULL; END $$;
DO $$ BEGIN RAISE query_canceled; EXCEPTION WHEN OTHERS THEN NULL; END $$;
-- => ERROR:  57014
DO $$ BEGIN ASSERT true, 1 / 0; ASSERT NULL; EXCEPTION WHEN OTHERS THEN NULL; END $$;
-- => ERROR:  P0004
DO $$ BEGIN SET LOCAL plpgsql.check_asserts = off; ASSERT false; END $$;

-- Dynamic statements, DDL and other statements that are no queries.
DO $$
DECLARE n int; r record; t text; least_id int := 2;
BEGIN
    EXECUTE format('CREATE TABLE %I (k int); INSERT INTO %1$I VALUES (1), (2)', 'Made');
    GET DIAGNOSTICS n = ROW_COUNT;
    EXECUTE 'SELECT sum(k) + $1, $2 FROM "Made"' INTO r USING n, 'text';
    INSERT INTO said (what) VALUES (r);
    FOR i IN 1..2 LOOP
        INSERT INTO said (what) SELECT m::text FROM "Made" m WHERE k = 1;
        EXECUTE 'ALTER TABLE "Made" ADD c' || i || ' int DEFAULT ' || i;
    END LOOP;
    FOR n IN EXECUTE 'SELECT k FROM "Made" WHERE k > $1' USING 1 LOOP INSERT INTO said (what) VALUES (n); END LOOP;
    CREATE TABLE copied AS SELECT id FROM account WHERE id >= least_id;
    GET DIAGNOSTICS n = ROW_COUNT;
    SHOW transaction_isolation INTO t;
    INSERT INTO said (what) VALUES (n || ' ' || t);
    BEGIN CREATE TYPE mood AS ENUM ('ok'); CREATE TYPE mood AS ENUM ('ok'); EXCEPTION WHEN duplicate_object THEN NULL; END;
    CREATE TYPE mood AS ENUM ('fine');
    INSERT INTO said (what) VALUES ('fine'::mood);
END $$;
EXECUTE said;
-- => (5,text)
-- => (1)
-- => (1,1)
-- => 2
-- => 2 read committed
-- => fine
DO $$ BEGIN EXECUTE NULL; END $$;
-- => ERROR:  22004
DO $$ BEGIN EXECUTE ''; END $$;
DO $$ DECLARE n int := 1; BEGIN EXECUTE 'SELECT n'; END $$;
-- => ERROR:  42703
DO $$ BEGIN EXECUTE 'SELECT $2' USING 1; END $$;
-- => ERROR:  42P02
DO $$ BEGIN EXECUTE 'COMMIT'; END $$;
-- => ERROR:  0A000
DO $$ BEGIN SAVEPOINT s; END $$;
-- => ERROR:  0A000
DO $$ BEGIN COPY account TO STDOUT; END $$;
-- => ERROR:  0A000
DO $$ BEGIN VACUUM; END $$;
-- => ERROR:  25001
DO $$ BEGIN DISCARD ALL; END $$;
-- => ERROR:  25001
DO $$ BEGIN CREATE INDEX CONCURRENTLY ON account (owner); END $$;
-- => ERROR:  25001
BEGIN READ ONLY;
DO $$ BEGIN DELETE FROM account; END $$;
-- => ERROR:  25006
ROLLBACK;
-- A table can't be changed under a statement that is still reading it.
DO $$ DECLARE r record; BEGIN FOR r IN SELECT * FROM copied LOOP ALTER TABLE copied ADD x int; END LOOP; END $$;
-- => ERROR:  55006
DO $$ DECLARE r record; BEGIN FOR r IN SELECT * FROM copied LOOP TRUNCATE copied; END LOOP; END $$;
-- => ERROR:  55006
DO $$ DECLARE r record; BEGIN FOR r IN SELECT * FROM copied LOOP EXIT; END LOOP; DROP TABLE copied; END $$;

-- Cursors.
BEGIN;
DO $$
DECLARE
    above SCROLL CURSOR (least_id int, tag text) FOR SELECT id, tag FROM account WHERE id >= least_id ORDER BY id;
    free refcursor;
    kept refcursor := 'kept';
    n int; t text; trace text := '';
BEGIN
    FOR r IN above(tag := 'x', least_id := 2) LOOP trace := trace || r::text; END LOOP;
    OPEN above(1, 'y');
    FETCH LAST FROM above INTO n, t;
    trace := trace || n || t;
    FETCH RELATIVE -2 FROM above INTO n;
    MOVE FORWARD ALL IN above;
    GET DIAGNOSTICS t = ROW_COUNT;
    trace := trace || n || t;
    FETCH above INTO n;
    CLOSE above;
    OPEN free FOR EXECUTE 'SELECT $1' USING 9;
    INSERT INTO said (what) VALUES (concat_ws(' ', trace, n, found, free::text LIKE '<unnamed portal %>'));
    OPEN kept FOR SELECT id, t FROM account ORDER BY id;
    t := 'later';
END $$;
FETCH 2 FROM kept;
-- => 1|2
-- => 2|2
COMMIT;
EXECUTE said;
-- => (2,x)(3,x)3y12 f t
DO $$ DECLARE c CURSOR FOR SELECT 1; BEGIN OPEN c; OPEN c; END $$;
-- => ERROR:  42P03
DO $$ DECLARE c CURSOR FOR SELECT 1; BEGIN CLOSE c; END $$;
-- => ERROR:  34000
DO $$ DECLARE c CURSOR (a int) FOR SELECT a; BEGIN OPEN c; END $$;
-- => ERROR:  42601
DO $$ DECLARE c refcursor; BEGIN MOVE c; END $$;
-- => ERROR:  22004
DO $$ DECLARE c text; BEGIN CLOSE c; END $$;
-- => ERROR:  42804
