-- The function payment, which needs balances.sql. Accounts start at zero, with 200,000 of credit.
CREATE OR REPLACE FUNCTION pay(
    from_id bigint, to_id bigint, total bigint, client_reference bigint,
    OUT from_balance bigint, OUT to_balance bigint
) LANGUAGE plpgsql AS $$
BEGIN
    -- In key order, so that nothing deadlocks.
    IF from_id < to_id THEN
        SELECT balance INTO STRICT from_balance FROM accounts WHERE id = from_id FOR UPDATE;
        SELECT balance INTO STRICT to_balance FROM accounts WHERE id = to_id FOR UPDATE;
    ELSIF from_id > to_id THEN
        SELECT balance INTO STRICT to_balance FROM accounts WHERE id = to_id FOR UPDATE;
        SELECT balance INTO STRICT from_balance FROM accounts WHERE id = from_id FOR UPDATE;
    ELSE
        RAISE EXCEPTION 'account % cannot pay itself', from_id;
    END IF;
    IF from_balance - total < -200000 THEN
        RAISE EXCEPTION 'insufficient funds: %', from_balance USING ERRCODE = 'check_violation';
    END IF;
    from_balance := from_balance - total;
    to_balance := to_balance + total;
    UPDATE accounts SET balance = from_balance WHERE id = from_id;
    UPDATE accounts SET balance = to_balance WHERE id = to_id;
    INSERT INTO ledger (payer, payee, amount, payer_balance, payee_balance, reference)
    VALUES (from_id, to_id, total, from_balance, to_balance, client_reference);
END
$$;
