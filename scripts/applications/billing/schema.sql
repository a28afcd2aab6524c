-- An invoicing service for 600 firms of very different sizes. Keys begin with the firm's name, but all share one audit trail.
CREATE TABLE firm (firm text PRIMARY KEY, invoices int NOT NULL, billed bigint NOT NULL);
CREATE TABLE client (
    firm text REFERENCES firm, client int, name text NOT NULL, owed bigint NOT NULL,
    PRIMARY KEY (firm, client)
);
CREATE TABLE invoice (
    firm text, number int, client int NOT NULL, total int NOT NULL, paid int NOT NULL DEFAULT 0, issued timestamptz NOT NULL DEFAULT now(),
    PRIMARY KEY (firm, number), FOREIGN KEY (firm, client) REFERENCES client
);
CREATE INDEX invoice_by_client ON invoice (firm, client, number);
CREATE TABLE item (
    firm text, number int, position int, description text NOT NULL, amount int NOT NULL,
    PRIMARY KEY (firm, number, position), FOREIGN KEY (firm, number) REFERENCES invoice
);
CREATE TABLE audit (id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY, firm text NOT NULL, action text NOT NULL, amount int NOT NULL);

INSERT INTO firm SELECT n::text, 50, 5000 FROM generate_series(1, 600) n;
INSERT INTO client SELECT firm, n, md5(firm || n), 100 FROM firm, generate_series(1, 50) n;
INSERT INTO invoice (firm, number, client, total) SELECT firm, client, client, 100 FROM client;
INSERT INTO item SELECT firm, number, 1, 'Opening balance', total FROM invoice;
INSERT INTO audit (firm, action, amount) SELECT firm, 'issue', total FROM invoice;

-- Each firm's invoices are numbered without gaps.
CREATE FUNCTION issue(by_firm text, to_client int, items int, price int) RETURNS int LANGUAGE plpgsql AS $$
DECLARE
    made int;
BEGIN
    UPDATE firm SET invoices = invoices + 1, billed = billed + items * price WHERE firm = by_firm RETURNING invoices INTO STRICT made;
    INSERT INTO invoice (firm, number, client, total) VALUES (by_firm, made, to_client, items * price);
    INSERT INTO item SELECT by_firm, made, n, 'Hours of week ' || n, price FROM generate_series(1, items) n;
    UPDATE client SET owed = owed + items * price WHERE firm = by_firm AND client = to_client;
    INSERT INTO audit (firm, action, amount) VALUES (by_firm, 'issue', items * price);
    RETURN made;
END $$;
