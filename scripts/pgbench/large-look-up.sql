\set account random(1, :accounts)
SELECT balance FROM large_accounts WHERE id = :account;
