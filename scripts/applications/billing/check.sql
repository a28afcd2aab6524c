SELECT 'firms that differ from their invoices', count(*)
FROM firm JOIN (SELECT firm, count(*) AS n, max(number) AS last, sum(total) AS total FROM invoice GROUP BY 1) i USING (firm)
WHERE invoices <> n OR invoices <> last OR billed <> total;
SELECT 'clients who owe the wrong amount', count(*)
FROM client JOIN (SELECT firm, client, sum(total - paid) AS open FROM invoice GROUP BY 1, 2) i USING (firm, client) WHERE owed <> open;
SELECT 'items that differ from their invoices', (SELECT sum(amount) FROM item) - (SELECT sum(total) FROM invoice);
SELECT 'amounts missing from the audit trail', (SELECT sum(amount) FROM audit) - (SELECT sum(total + paid) FROM invoice);
