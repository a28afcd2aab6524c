-- A client pays an instalment, in one pipeline.
\set firm random_zipfian(1, 600, 1.01)
\set client random(1, 50)
\set amount random(1, 20)
\startpipeline
UPDATE invoice SET paid = paid + :amount WHERE firm = :firm AND number = :client RETURNING total - paid;
UPDATE client SET owed = owed - :amount WHERE firm = :firm AND client = :client RETURNING owed;
INSERT INTO audit (firm, action, amount) VALUES (:firm, 'pay', :amount);
\endpipeline
