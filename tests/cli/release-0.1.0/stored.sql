-- What the folders hold in their blocks.
CREATE SCHEMA freight;
CREATE TYPE freight.stage AS ENUM ('booked', 'moving', 'delivered');
ALTER TYPE freight.stage ADD VALUE 'held' BEFORE 'moving';
CREATE SEQUENCE freight.ticket START 500 INCREMENT 5 CACHE 20;
CREATE SEQUENCE freight.untouched START 70;
CREATE TABLE freight.carriers (
    id serial PRIMARY KEY,
    "Full Name" text NOT NULL UNIQUE,
    credit numeric(12, 2) NOT NULL DEFAULT 10 * 2.5 CHECK (credit >= -100),
    motto text DEFAULT 'it''s on its way',
    scrap int
);
CREATE TABLE freight.loads (
    id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
    carrier int NOT NULL REFERENCES freight.carriers ON DELETE CASCADE,
    stage freight.stage NOT NULL DEFAULT 'booked',
    ticket bigint NOT NULL DEFAULT nextval('freight.ticket'),
    kilos int NOT NULL,
    tonnes numeric GENERATED ALWAYS AS (kilos / 1000.0) STORED,
    due timestamptz NOT NULL DEFAULT '2030-01-02 03:04:05+00',
    tags text[],
    extra jsonb,
    CONSTRAINT plausible CHECK (kilos BETWEEN 1 AND 40000 AND (stage <> 'held' OR kilos > 10))
);
CREATE UNIQUE INDEX carriers_folded ON freight.carriers (lower("Full Name"));
CREATE INDEX loads_heavy ON freight.loads ((kilos % 97), due DESC) INCLUDE (ticket) WHERE stage <> 'delivered';
CREATE TABLE papers (id int PRIMARY KEY, body text, scan bytea);
CREATE TABLE notes (line text);
CREATE TABLE kinds (b bool, s smallint, r real, d float8, u uuid, day date, t time, i interval, v varchar(5), j json);
CREATE TABLE wallets (id int PRIMARY KEY, balance bigint NOT NULL CHECK (balance >= 0));
CREATE TABLE outcomes (name text PRIMARY KEY, id text);

INSERT INTO freight.carriers ("Full Name") SELECT 'Carrier ' || n FROM generate_series(1, 20) n;
INSERT INTO freight.loads (carrier, stage, kilos, tags, extra)
SELECT n % 20 + 1, (ARRAY['booked', 'held', 'moving', 'delivered'])[n % 4 + 1]::freight.stage, 11 + n * 7,
    ARRAY['t' || n % 3], jsonb_build_object('n', n)
FROM generate_series(1, 1500) n;
INSERT INTO papers VALUES (1, repeat('manifest ', 30000), NULL), (2, 'short', decode(repeat('00ff17', 20000), 'hex'));
INSERT INTO notes VALUES ('twice'), ('twice'), (NULL);
INSERT INTO kinds VALUES (true, -3, 1.5, 1e100, '00112233-4455-6677-8899-aabbccddeeff', '1999-12-31', '23:59:58.5', '1 mon 2 days 03:00', 'été', '{"a": [1]}');
INSERT INTO wallets VALUES (1, 100), (2, 100);
INSERT INTO outcomes VALUES ('stored', pg_current_xact_id());
-- Rows of several shapes then lie side by side.
ALTER TABLE freight.carriers DROP COLUMN scrap, ADD COLUMN rating int NOT NULL DEFAULT 3;
UPDATE freight.carriers SET rating = 5, credit = -7.25 WHERE id <= 4;
DELETE FROM freight.loads WHERE kilos % 10 = 0;

CREATE VIEW freight.totals (carrier, loads, kilos) AS
SELECT c."Full Name", count(*), sum(l.kilos) FROM freight.carriers c JOIN freight.loads l ON l.carrier = c.id
WHERE l.stage >= 'held' GROUP BY 1;
CREATE VIEW busiest AS SELECT * FROM freight.totals WHERE kilos > (SELECT avg(kilos) FROM freight.totals);
COMMENT ON TABLE freight.loads IS 'One row for each trip';

CREATE ROLE clerks;
CREATE ROLE clerk LOGIN PASSWORD 'a clerk''s password';
GRANT clerks TO clerk;
GRANT USAGE ON SCHEMA freight TO clerks;
GRANT SELECT ON busiest TO clerks;
GRANT SELECT, INSERT ON notes TO clerk;
CREATE TABLE diary (day int);
ALTER TABLE diary OWNER TO clerk;
CHECKPOINT;
