\set account random(1, 1000)
SELECT abalance FROM pgbench_accounts WHERE aid = :account;
\sleep 3 s
