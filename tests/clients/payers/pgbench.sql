\set wallet random(0, 99)
UPDATE wallets SET balance = balance + 1 WHERE id = :wallet \;
INSERT INTO ledger VALUES ('pgbench', NULL, 1);
\sleep 5 ms
