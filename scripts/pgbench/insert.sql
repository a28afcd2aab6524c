\set account random(1, :accounts)
INSERT INTO events (account, amount) VALUES (:account, 1);
