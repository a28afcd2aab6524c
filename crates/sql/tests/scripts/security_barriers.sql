CREATE TABLE card (id int PRIMARY KEY, holder int, number text);
CREATE TABLE holder (id int PRIMARY KEY, is_public bool);
INSERT INTO holder VALUES (1, true), (2, false);
-- => INSERT 0 2
INSERT INTO card VALUES (1, 1, '41'), (2, 2, 'secret');
-- => INSERT 0 2
CREATE VIEW shown WITH (security_barrier) AS
    SELECT card.*, number::int AS digits FROM card JOIN holder ON holder.id = holder WHERE is_public;
CREATE VIEW by_subquery WITH (security_invoker = false, security_barrier = on) AS
    SELECT * FROM card WHERE holder IN (SELECT id FROM holder WHERE is_public);
CREATE VIEW above AS SELECT id, number || '' AS number FROM shown;
CREATE TABLE seen (number text);
CREATE FUNCTION keep(text) RETURNS bool COST 0.001 LANGUAGE sql AS 'INSERT INTO seen VALUES ($1) RETURNING true';
-- Each of these fails if its condition meets the hidden row.
SELECT id FROM shown WHERE number::int > 0;
-- => 1
SELECT id FROM by_subquery WHERE number::int > 0;
-- => 1
SELECT id FROM above WHERE number::int > 0;
-- => 1
SELECT id FROM shown WHERE id = 2 AND number::int > 0;
SELECT id FROM by_subquery WHERE 1 / (id - 2) < 0;
-- => 1
SELECT s.id FROM holder h JOIN shown s ON s.id = h.id AND s.number::int > h.id;
-- => 1
SELECT s.id FROM holder h LEFT JOIN by_subquery s ON s.id = h.id AND s.number::int > 0 ORDER BY 1;
-- => 1
-- => NULL
SELECT id FROM holder h WHERE EXISTS (SELECT FROM shown WHERE id = h.id AND number::int > 0);
-- => 1
SELECT id FROM shown WHERE EXISTS (SELECT FROM holder WHERE id <> number::int);
-- => 1
WITH c AS (TABLE shown) SELECT id FROM c WHERE number::int > 0;
-- => 1
SELECT id FROM (TABLE shown UNION ALL TABLE shown) u WHERE number::int > 0;
-- => 1
-- => 1
SELECT id FROM shown WHERE number::int > 0 FOR UPDATE;
-- => 1
UPDATE holder SET is_public = true FROM shown WHERE shown.holder = holder.id AND number::int > 0;
-- => UPDATE 1
SELECT id FROM shown WHERE keep(number);
-- => 1
TABLE seen;
-- => 41
SELECT relname, reloptions FROM pg_class WHERE relname IN ('shown', 'above') ORDER BY 1;
-- => above|NULL
-- => shown|{security_barrier=true}
ALTER VIEW shown SET (security_invoker);
SELECT reloptions FROM pg_class WHERE relname = 'shown';
-- => {security_barrier=true,security_invoker=true}
ALTER VIEW shown RESET (security_barrier);
SELECT reloptions FROM pg_class WHERE relname = 'shown';
-- => {security_invoker=true}
ALTER VIEW shown SET (security_barrier, security_barrier);
-- => ERROR:  22023
ALTER VIEW shown SET (security_barrier = perhaps);
-- => ERROR:  22023
CREATE OR REPLACE VIEW by_subquery AS TABLE card;
SELECT reloptions FROM pg_class WHERE relname = 'by_subquery';
-- => NULL
