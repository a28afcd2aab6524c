-- Tables that are easy to follow wrongly, and a procedure that changes them at random.
CREATE SCHEMA "Odd; 'schema'";
CREATE TYPE mood AS ENUM ('calm', 'it''s "late"');
CREATE DOMAIN cents AS numeric(12, 2) CHECK (VALUE >= 0);
CREATE TYPE leg AS (account int, note text);
CREATE TABLE "Odd; 'schema'"."Täble ""$1"" \" ("select" int PRIMARY KEY, v text, "t.c0" text, image int);
CREATE TABLE typed (
    id int PRIMARY KEY, gone int, moment timestamptz, day date, span interval, ratio float8, small real,
    raw bytea, code char(3), flags bit(3), doc json, data jsonb, list text[], mood mood, moods mood[],
    price cents, leg leg, address inet, note text
);
ALTER TABLE typed DROP gone;
CREATE TABLE large (id int PRIMARY KEY, version int, body text, other text);
CREATE TABLE large_full (LIKE large INCLUDING ALL);
CREATE TABLE large_key (id text PRIMARY KEY, version int);
ALTER TABLE large ALTER body SET STORAGE EXTERNAL, ALTER other SET STORAGE EXTERNAL, ALTER other SET COMPRESSION pglz;
ALTER TABLE large_full ALTER body SET STORAGE EXTERNAL, REPLICA IDENTITY FULL;
ALTER TABLE large_key ALTER id SET STORAGE EXTERNAL;
CREATE TABLE keyless (amount numeric, doc json, body text);
ALTER TABLE keyless ALTER body SET STORAGE EXTERNAL, REPLICA IDENTITY FULL;
CREATE TABLE by_index (id int PRIMARY KEY, code int NOT NULL, region text NOT NULL, n int);
CREATE UNIQUE INDEX by_code ON by_index (region, code);
ALTER TABLE by_index REPLICA IDENTITY USING INDEX by_code;
CREATE TABLE seats (id int PRIMARY KEY, seat int UNIQUE, name text, is_active boolean);
CREATE UNIQUE INDEX one_active ON seats (lower(name)) WHERE is_active;
CREATE TABLE scaled (id numeric PRIMARY KEY);
CREATE TABLE computed (
    id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY, ticket bigint GENERATED ALWAYS AS IDENTITY,
    n int, twice int GENERATED ALWAYS AS (2 * n) STORED
);
CREATE TABLE parent (id int PRIMARY KEY);
CREATE TABLE parts (id int, part int, parent int REFERENCES parent ON DELETE CASCADE ON UPDATE CASCADE,
    PRIMARY KEY (id, part)) PARTITION BY LIST (part);
CREATE TABLE part_0 PARTITION OF parts FOR VALUES IN (0);
CREATE TABLE part_rest PARTITION OF parts DEFAULT;
CREATE INDEX ON parts (parent);
CREATE TABLE audit (id serial PRIMARY KEY, note text);
CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN INSERT INTO public.audit (note) VALUES (TG_NAME); RETURN NULL; END $$;
CREATE TRIGGER ordinary AFTER INSERT ON parent FOR EACH ROW EXECUTE FUNCTION audit();
CREATE TRIGGER insistent AFTER INSERT ON parent FOR EACH ROW EXECUTE FUNCTION audit();
ALTER TABLE parent ENABLE ALWAYS TRIGGER insistent;
CREATE VIEW taken AS SELECT seat FROM seats WHERE is_active;

CREATE PROCEDURE churn() LANGUAGE plpgsql AS $$
DECLARE
    a int; b int; words text; long text;
BEGIN
    FOR step IN 0 .. floor(random() * 6) LOOP
        a := floor(random() * 12); b := floor(random() * 12);
        words := (ARRAY[NULL, '', '\N', '\.', E'a\tb\r\nc\\', 'NULL', '{"é",ÿ}', '''; --'])[1 + b % 8];
        long := repeat(md5(random()::text), 75);
        BEGIN
            CASE floor(random() * 32)
            WHEN 0 THEN INSERT INTO "Odd; 'schema'"."Täble ""$1"" \" VALUES (a, words, words, b)
                ON CONFLICT ("select") DO UPDATE SET v = words;
            WHEN 1 THEN INSERT INTO typed VALUES (a, clock_timestamp(), make_date(2027, 1 + a, 1 + b),
                make_interval(a - 6, b - 6, 0, 6 - a, 0, 0, -0.5), random() / 3, random(), decode('005c0aff', 'hex'), 'a',
                a::bit(3), '{"a":  1, "a": 2}', to_jsonb(words), ARRAY[words, NULL], 'it''s "late"', '{calm}', b / 7.0,
                ROW(a, words), '10.0.0.1/8', words);
            WHEN 2 THEN UPDATE typed SET ratio = 'NaN', moment = 'infinity', note = words, list = '[3:3]={x}' WHERE id = a;
            WHEN 3 THEN DELETE FROM typed WHERE id = a;
            WHEN 4 THEN INSERT INTO large VALUES (a, 0, long, long); INSERT INTO large_full VALUES (a, 0, long, words);
            WHEN 5 THEN UPDATE large SET version = b WHERE id = a; UPDATE large_full SET version = b WHERE id = a;
            WHEN 6 THEN UPDATE large SET other = long WHERE id = a;
            WHEN 7 THEN UPDATE large SET id = b WHERE id = a; UPDATE large_full SET id = b WHERE id = a;
            WHEN 8 THEN DELETE FROM large WHERE id = a; DELETE FROM large_full WHERE id = a;
            WHEN 9 THEN INSERT INTO large_key VALUES (repeat(md5(a::text), 70), 0);
            WHEN 10 THEN UPDATE large_key SET version = b WHERE id = repeat(md5(a::text), 70);
            WHEN 11 THEN DELETE FROM large_key WHERE version = a;
            WHEN 12, 13 THEN INSERT INTO keyless VALUES (round(1, a % 3), CASE WHEN b < 6 THEN '{}'::json END,
                CASE WHEN a < 3 THEN repeat('x', 3000) END);
            WHEN 14 THEN UPDATE keyless SET amount = round(1, a % 3) WHERE ctid = (SELECT ctid FROM keyless OFFSET b LIMIT 1);
            WHEN 15, 16 THEN DELETE FROM keyless WHERE ctid = (SELECT ctid FROM keyless OFFSET b LIMIT 1);
            WHEN 17 THEN INSERT INTO by_index VALUES (a, b, 'north', 0);
            WHEN 18 THEN UPDATE by_index SET id = b, n = n + 1 WHERE id = a; UPDATE by_index SET code = a WHERE code = b;
            WHEN 19 THEN DELETE FROM by_index WHERE id = a;
            WHEN 20 THEN INSERT INTO seats VALUES (a, b, 'Name ' || b % 4, a < 6);
            WHEN 21 THEN
                UPDATE seats SET seat = -1 - a WHERE seat = a; UPDATE seats SET seat = a WHERE seat = b;
                UPDATE seats SET seat = b WHERE seat = -1 - a;
            WHEN 22 THEN UPDATE seats SET is_active = NOT is_active WHERE id = a; DELETE FROM seats WHERE id = b AND a < 4;
            WHEN 23 THEN INSERT INTO scaled VALUES (a) ON CONFLICT (id) DO UPDATE SET id = round(scaled.id, b % 3);
            WHEN 24 THEN INSERT INTO computed (n) VALUES (a); DELETE FROM computed WHERE n = b;
            WHEN 25 THEN UPDATE computed SET n = b WHERE n = a;
            WHEN 26 THEN UPDATE computed SET id = DEFAULT WHERE n = a; UPDATE computed SET ticket = DEFAULT WHERE n = b;
            WHEN 27 THEN INSERT INTO parent VALUES (a) ON CONFLICT DO NOTHING; INSERT INTO parts VALUES (b, a % 3, a);
            WHEN 28 THEN UPDATE parts SET part = b % 3 WHERE id = a;
            WHEN 29 THEN UPDATE parent SET id = b WHERE id = a;
            WHEN 30 THEN DELETE FROM parent WHERE id = a;
            ELSE
                IF a = 0 AND b = 0 THEN TRUNCATE parent CASCADE; ELSIF a = 0 AND b = 1 THEN TRUNCATE scaled, keyless; END IF;
            END CASE;
        EXCEPTION WHEN unique_violation THEN
        END;
    END LOOP;
END $$;
