-- What release 0.7.0 was the first to store.
CREATE SCHEMA later;
CREATE DOMAIN later.cents AS bigint NOT NULL DEFAULT 0 CHECK (VALUE >= 0);
CREATE TYPE later.place AS (city text, dock int);
CREATE TABLE later.tills (id int PRIMARY KEY, balance bigint NOT NULL CHECK (balance >= 0));
ALTER TABLE later.tills ALTER balance SET (reservable = true);
CREATE TABLE later.sales (
    id int, day date, price later.cents, sold_at later.place, flags bit(4), client inet, facts jsonb,
    seller text DEFAULT current_user,
    PRIMARY KEY (id, day)
) PARTITION BY RANGE (day);
CREATE TABLE later.spring PARTITION OF later.sales FOR VALUES FROM ('2030-01-01') TO ('2030-07-01');
CREATE TABLE later.rest PARTITION OF later.sales DEFAULT;
CREATE TABLE later.parcels (id int PRIMARY KEY, labels text[], facts jsonb, owner text);
CREATE INDEX ON later.parcels USING gin (labels);
CREATE INDEX ON later.parcels USING gin (facts);
CREATE FUNCTION later.ring_up() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    UPDATE later.tills SET balance = balance + NEW.price WHERE id = NEW.id % 2;
    RETURN NEW;
END $$;
CREATE TRIGGER ring_up AFTER INSERT ON later.sales FOR EACH ROW WHEN (NEW.price > 0) EXECUTE FUNCTION later.ring_up();
CREATE FUNCTION later.tax(price bigint, rate numeric DEFAULT 0.2) RETURNS numeric LANGUAGE sql IMMUTABLE AS 'SELECT price * rate';
CREATE PROCEDURE later.sell(first int, last int) LANGUAGE sql AS $$
    INSERT INTO later.sales (id, day, price, sold_at, flags, client, facts)
    SELECT n, date '2030-01-01' + n, n * 3, ROW('Oslo', n % 5)::later.place, (n % 16)::bit(4),
        ('10.0.0.' || n % 250)::inet, jsonb_build_object('n', n)
    FROM generate_series(first, last) n
$$;
INSERT INTO later.tills VALUES (0, 0), (1, 0);
CALL later.sell(1, 300);
INSERT INTO later.parcels
SELECT n, ARRAY['l' || n % 7, 'm' || n % 11], jsonb_build_object('bay', n % 13), (ARRAY['clerk', 'baton'])[n % 2 + 1]
FROM generate_series(1, 500) n;
ALTER TABLE later.parcels ENABLE ROW LEVEL SECURITY;
CREATE POLICY own ON later.parcels USING (owner = current_user);
GRANT USAGE ON SCHEMA later TO clerk;
GRANT SELECT, INSERT ON later.parcels TO clerk;
CREATE DATABASE annex CONNECTION LIMIT 7;
CHECKPOINT;
