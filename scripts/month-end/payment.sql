\set payer random(1, 50000)
\set payee random(50001, 100000)
\startpipeline
BEGIN;
UPDATE wallet SET balance = balance - 1 WHERE id = :payer;
UPDATE wallet SET balance = balance + 1 WHERE id = :payee;
INSERT INTO payment (payer, payee, amount) VALUES (:payer, :payee, 1);
COMMIT;
\endpipeline
