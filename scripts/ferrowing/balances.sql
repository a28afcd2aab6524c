-- The function and locking payments store the resulting balances, and the client's own reference.
ALTER TABLE ledger
    ADD COLUMN IF NOT EXISTS payer_balance bigint,
    ADD COLUMN IF NOT EXISTS payee_balance bigint,
    ADD COLUMN IF NOT EXISTS reference bigint;
