-- The tables keep their size, while the parcels' keys move to the right for ever.
\set x random(1, :accounts)
\set y random(1, :accounts)
\set low least(:x, :y)
\set high greatest(:x, :y)
\set amount random(1, 100)
\startpipeline
BEGIN;
UPDATE churn_accounts SET balance = balance - :amount WHERE id = :low;
UPDATE churn_accounts SET balance = balance + :amount WHERE id = :high;
DELETE FROM churn_parcels WHERE account = :low;
INSERT INTO churn_parcels (account, note) VALUES (:low, 'in transit');
COMMIT;
\endpipeline
