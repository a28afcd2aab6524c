-- trial-balance
SELECT account, count(*), sum(amount) FILTER (WHERE amount < 0), sum(amount) FILTER (WHERE amount > 0)
FROM entry GROUP BY account ORDER BY account

-- duplicates
SELECT reference, amount, count(*), min(id) FROM entry GROUP BY reference, amount HAVING count(*) > 1 ORDER BY 1

-- active-accounts
SELECT date_trunc('day', at), count(DISTINCT account), sum(amount) FROM entry GROUP BY 1 ORDER BY 1

-- sorted-export
SELECT id, counterparty, amount, reference FROM entry ORDER BY counterparty, amount DESC, id

-- running-balance
SELECT count(*), min(balance) FROM (
    SELECT sum(amount) OVER (PARTITION BY account ORDER BY at, id) AS balance FROM entry
) running WHERE balance < 0

-- reconciliation
SELECT e.id IS NULL, b.id IS NULL, e.amount = b.amount, count(*)
FROM entry e FULL JOIN bank_line b ON b.reference = e.reference GROUP BY 1, 2, 3 ORDER BY 1, 2, 3

-- median
SELECT a.country, percentile_cont(0.5) WITHIN GROUP (ORDER BY e.amount)
FROM entry e JOIN account a ON a.id = e.account GROUP BY 1 ORDER BY 1

-- settled-total
SELECT count(*), sum(amount), max(at) FROM entry WHERE state = 'settled'

-- account-range
SELECT state, count(*), sum(amount) FROM entry WHERE account BETWEEN 1000 AND 40000 GROUP BY 1 ORDER BY 1

-- unmatched
SELECT state, count(*), sum(amount) FROM entry e
WHERE at >= '2026-03-01' AND NOT EXISTS (SELECT FROM bank_line b WHERE b.id = e.id) GROUP BY 1 ORDER BY 1
