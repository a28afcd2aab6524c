-- What the folders hold only in logs that nobody has replayed.
INSERT INTO freight.carriers ("Full Name", motto) VALUES ('Latecomer', NULL);
INSERT INTO freight.loads (carrier, kilos) SELECT 7, 20000 + n FROM generate_series(1, 300) n;
UPDATE freight.loads SET stage = 'delivered' WHERE kilos % 11 = 0;
DELETE FROM freight.carriers WHERE id = 9;
UPDATE papers SET body = body || 'signed' WHERE id = 1;
INSERT INTO papers VALUES (3, repeat('late ', 9000), NULL);
UPDATE wallets SET balance = balance - 30 WHERE id = 1;
UPDATE wallets SET balance = balance + 30 WHERE id = 2;
CREATE TABLE late (id serial PRIMARY KEY, code text DEFAULT upper('x') CHECK (code ~ '^[A-Z]+$'));
INSERT INTO late DEFAULT VALUES;
CREATE VIEW late_codes AS SELECT lower(code) AS code FROM late;
INSERT INTO outcomes VALUES ('logged', pg_current_xact_id());
