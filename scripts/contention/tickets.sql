-- A ticket shop, where a few concerts have most of the demand.
\set concert random_zipfian(1, 1000, 1.1)
\set seats random(1, 4)
BEGIN;
SELECT price * :seats AS total FROM concerts WHERE id = :concert \gset
INSERT INTO bookings VALUES (gen_random_uuid(), :concert, :seats, :total);
UPDATE concerts SET seats_left = seats_left - :seats WHERE id = :concert AND seats_left >= :seats;
COMMIT;
