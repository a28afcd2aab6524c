CREATE TABLE accounts (id bigint PRIMARY KEY, balance bigint NOT NULL CHECK (balance >= 0));
CREATE TABLE ledger (payer bigint NOT NULL, payee bigint NOT NULL, amount bigint NOT NULL);
INSERT INTO accounts VALUES (1, 1000), (2, 0);

CREATE USER teller;
GRANT SELECT, UPDATE ON accounts TO teller;
GRANT INSERT ON ledger TO teller;
