-- Invoices whose numbers have no gaps, from a counter for each tenant.
\set tenant random_zipfian(1, 10000, 1.01)
\set net random(100, 10000)
\set tax :net / 5
\set total :net + :tax
BEGIN;
INSERT INTO counters VALUES (:tenant, 1) ON CONFLICT (tenant) DO UPDATE SET last = counters.last + 1 RETURNING last AS number \gset
INSERT INTO invoices VALUES (:tenant, :number, :total);
INSERT INTO invoice_lines VALUES (:tenant, :number, 1, :net), (:tenant, :number, 2, :tax);
COMMIT;
