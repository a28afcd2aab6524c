-- A client's last invoices, with their items.
\set firm random_zipfian(1, 600, 1.01)
\set client random(1, 50)
SELECT i.number, i.total, i.paid, (SELECT count(*) FROM item t WHERE t.firm = i.firm AND t.number = i.number)
FROM invoice i WHERE i.firm = :firm AND i.client = :client ORDER BY i.number DESC LIMIT 5;
