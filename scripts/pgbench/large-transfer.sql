\set x random(1, :accounts)
\set y random(1, :accounts)
\set low least(:x, :y)
\set high greatest(:x, :y)
\startpipeline
BEGIN;
UPDATE large_accounts SET balance = balance - 1 WHERE id = :low;
UPDATE large_accounts SET balance = balance + 1 WHERE id = :high;
COMMIT;
\endpipeline
