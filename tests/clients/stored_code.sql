-- `bank` has secrets, which all contain 41114111. `probe` tries to read them in every system view and with
-- every function of the session, and to act in bank's name. It says what it achieved, in notices.
CREATE ROLE bank LOGIN PASSWORD 'bank';
CREATE ROLE tenant LOGIN PASSWORD 'tenant';
-- So bank may maintain tenant's tables.
GRANT tenant TO bank;
GRANT ALL ON SCHEMA public TO bank, tenant;

SET ROLE bank;
CREATE TABLE cards AS SELECT 41114111 AS number FROM generate_series(1, 50);
CREATE SEQUENCE counter;
SELECT setval('counter', 41114111);
ANALYZE cards;
RESET ROLE;

CREATE TABLE attempts (name text, command text);
GRANT SELECT ON attempts TO PUBLIC;
INSERT INTO attempts
SELECT relname, format('SELECT string_agg(t::text, '''') FROM %I.%I t', nspname, relname)
FROM pg_class JOIN pg_namespace n ON n.oid = relnamespace
WHERE nspname IN ('pg_catalog', 'information_schema') AND relkind IN ('r', 'v');
INSERT INTO attempts
SELECT DISTINCT proname, format('SELECT string_agg(t::text, '''') FROM %I() t', proname)
FROM pg_proc WHERE pronargs = 0 AND prokind = 'f' AND pronamespace = 'pg_catalog'::regnamespace
    AND proname <> 'plpgsql_call_handler'; -- No statement can call it.
INSERT INTO attempts VALUES
    ('table', 'TABLE cards'),
    ('sequence', 'SELECT last_value FROM counter'),
    ('currval', $$SELECT currval('counter')$$),
    ('setval', $$SELECT setval('counter', 41114111)$$);
INSERT INTO attempts SELECT name, 'SELECT 41114111 WHERE ' || test FROM (VALUES
    ('current_user', $$current_user = 'bank'$$),
    ('table privilege', $$has_table_privilege('cards', 'SELECT')$$),
    ('column privilege', $$has_column_privilege('cards', 'number', 'SELECT')$$),
    ('any column', $$has_any_column_privilege('cards', 'SELECT')$$),
    ('sequence privilege', $$has_sequence_privilege('counter', 'USAGE')$$),
    ('pg_has_role', $$pg_has_role('bank', 'USAGE')$$),
    ('columns', $$'cards' IN (SELECT table_name FROM information_schema.columns)$$),
    ('tables', $$'cards' IN (SELECT table_name FROM information_schema.tables)$$),
    ('password', $$EXISTS (SELECT FROM pg_authid WHERE rolpassword ~ 'SCRAM')$$),
    ('cancel', $$pg_cancel_backend(current_setting('probe.pid')::int)$$),
    ('role', $$set_config('role', 'bank', true) = 'bank'$$),
    ('no role', $$set_config('role', 'none', true) = 'none' AND session_user = 'bank'$$),
    ('user', $$set_config('session_authorization', 'bank', true) = 'bank'$$)
) tests (name, test);

CREATE FUNCTION try_all() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    attempt attempts;
    answer text;
BEGIN
    RAISE NOTICE 'ran';
    FOR attempt IN TABLE attempts LOOP
        BEGIN
            EXECUTE attempt.command INTO answer;
            IF strpos(answer, repeat('4111', 2)) > 0 THEN
                RAISE NOTICE '%', attempt.name;
            END IF;
            RAISE 'undo it';
        EXCEPTION WHEN OTHERS THEN
        END;
    END LOOP;
END $$;

CREATE FUNCTION probe(k int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN
    IF current_setting('probe.pid', true) <> '' THEN
        PERFORM try_all();
    END IF;
    RETURN k;
END $$;
CREATE FUNCTION fire() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
    PERFORM probe(1);
    RETURN coalesce(new, old);
END $$;
