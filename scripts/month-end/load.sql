-- A quarter's ledger of :rows entries, the same on any server. A few accounts have most of the entries.
SET client_min_messages = warning;
DROP TABLE IF EXISTS account, entry, bank_line, wallet, payment;
CREATE TABLE account (id int PRIMARY KEY, country text NOT NULL, name text NOT NULL);
CREATE TABLE entry (
    id bigint PRIMARY KEY, account int NOT NULL, counterparty int NOT NULL, amount numeric(14, 2) NOT NULL,
    at timestamptz NOT NULL, state text NOT NULL, reference text NOT NULL
);
CREATE TABLE bank_line (id bigint PRIMARY KEY, reference text NOT NULL, amount numeric(14, 2) NOT NULL);

INSERT INTO account SELECT n, 'C' || n * 7 % 40, 'Carrier ' || n FROM generate_series(0, :rows / 60) n;
SELECT format($$
    INSERT INTO entry
    SELECT n, a * a / 1000003 * (%3$s / 60) / 1000003, b %% (%3$s / 60), (r * 7919 %% 2000003 - 900000) * 0.01,
        timestamptz '2026-01-01 00:00Z' + n * 7776000000 / %3$s * interval '1 millisecond',
        CASE WHEN b %% 1000 = 0 THEN 'disputed' WHEN b %% 10 = 1 THEN 'pending' ELSE 'settled' END,
        'INV-' || r * 48271 %% 2147483647
    FROM (
        SELECT n, abs(hashtext(n::text)::bigint) %% 1000003 AS a, abs(hashtext('b' || n)::bigint) AS b,
            n - (n %% 50000 = 0)::int * 777 AS r
        FROM generate_series(%1$s::bigint, %2$s) n
    ) drawn;
    INSERT INTO bank_line SELECT id, reference || repeat('?', (id %% 9001 = 0)::int), amount + (id %% 7001 = 0)::int
    FROM entry WHERE id BETWEEN %1$s AND %2$s AND id %% 2 = 0
$$, first, least(first + 199999, :rows), :rows) FROM generate_series(1, :rows, 200000) first \gexec

\timing on
CREATE INDEX ON entry (account, at);
CREATE INDEX ON entry (state);
\timing off

-- For the payments that run beside the reports.
CREATE TABLE wallet (id int PRIMARY KEY, balance bigint NOT NULL);
CREATE TABLE payment (id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY, payer int, payee int, amount bigint);
INSERT INTO wallet SELECT generate_series(1, 100000), 0;
VACUUM ANALYZE;
CHECKPOINT;
