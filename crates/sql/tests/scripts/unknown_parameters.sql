-- A parameter that PREPARE declares as unknown gets its type from its use.
CREATE TABLE account (id int PRIMARY KEY, name text);
PREPARE opening (unknown, text) AS INSERT INTO account VALUES ($1, $2) RETURNING id;
EXECUTE opening (1, 'ann');
-- => 1
-- => INSERT 0 1
PREPARE finding (unknown) AS SELECT name FROM account WHERE id = $1;
EXECUTE finding (1);
-- => ann
