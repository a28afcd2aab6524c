CREATE TABLE wallets (id bigint PRIMARY KEY, balance bigint NOT NULL CHECK (balance >= 0));
CREATE TABLE payments (payer bigint NOT NULL, payee bigint NOT NULL, amount bigint NOT NULL);
INSERT INTO wallets VALUES (1, 1000), (2, 0);

CREATE USER teller;
GRANT SELECT, UPDATE ON wallets TO teller;
GRANT INSERT ON payments TO teller;
