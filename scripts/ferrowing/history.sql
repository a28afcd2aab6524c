-- psql -v accounts=10000000 -v history=10 -f history.sql
-- In each round every account pays once and is paid once, so the balances stay at zero.
-- An account's entries lie far apart in the ledger, as they do in one that has grown over time.
SELECT setval('ledger_id_seq', :history::bigint * :accounts);
INSERT INTO ledger (id, payer, payee, amount, created_at)
SELECT r * :accounts + n, n, (n + r) % :accounts + 1, 50000 + r,
    timestamptz '2020-01-01 00:00:00+00' + (r * :accounts + n) * interval '1 microsecond'
FROM generate_series(0, :history - 1::bigint) r, generate_series(1, :accounts) n;
