-- What policies let each role read and write.
CREATE ROLE rs_owner;
CREATE ROLE rs_staff;
CREATE ROLE rs_ann IN ROLE rs_staff;
CREATE ROLE rs_bob NOINHERIT IN ROLE rs_staff;
CREATE ROLE rs_audit BYPASSRLS;
GRANT ALL ON SCHEMA public TO public;
SET ROLE rs_owner;
CREATE TABLE account (id bigint PRIMARY KEY, tenant text NOT NULL, balance int CHECK (balance >= 0), note varchar(20));
CREATE INDEX ON account (balance);
CREATE INDEX ON account (lower(note));
CREATE TABLE member (who name, tenant text);
CREATE TABLE entry (id int PRIMARY KEY, account bigint REFERENCES account ON DELETE CASCADE ON UPDATE CASCADE, amount int);
INSERT INTO account VALUES (1, 'a', 10, '1'), (2, 'a', 20, '2'), (3, 'b', 0, 'secret'), (4, 'b', 40, 'secret');
-- => INSERT 0 4
INSERT INTO member VALUES ('rs_ann', 'a'), ('rs_bob', 'b');
-- => INSERT 0 2
INSERT INTO entry VALUES (1, 1, 5), (2, 2, 500), (3, 3, 0), (4, 4, 7);
-- => INSERT 0 4
GRANT ALL ON account, entry, member TO public;
CREATE FUNCTION spy(note text) RETURNS bool LANGUAGE plpgsql STABLE COST 0.001
  AS $$ BEGIN IF note = 'secret' THEN RAISE 'seen'; END IF; RETURN true; END $$;
CREATE FUNCTION seen() RETURNS bigint LANGUAGE plpgsql AS $$ BEGIN RETURN (SELECT count(*) FROM account); END $$;
CREATE FUNCTION owners() RETURNS bigint LANGUAGE sql SECURITY DEFINER AS 'SELECT seen()';
ALTER TABLE account ENABLE ROW LEVEL SECURITY;

-- With no policy, there are no rows.
SET ROLE rs_ann;
SELECT count(*), row_security_active('account'), row_security_active('entry'::regclass) FROM account;
-- => 0|t|f
SELECT * FROM account WHERE id = 1;
SELECT * FROM account WHERE id = 1 FOR UPDATE;
UPDATE account SET balance = balance + 1 WHERE id = 1;
-- => UPDATE 0
DELETE FROM account WHERE id = 1;
-- => DELETE 0
DELETE FROM account;
-- => DELETE 0
INSERT INTO account VALUES (5, 'a', 0, '5');
-- => ERROR:  42501
SET ROLE rs_owner;
CREATE POLICY small ON account AS RESTRICTIVE USING (true) WITH CHECK (balance < 1000);
SET ROLE rs_ann;
SELECT count(*) FROM account;
-- => 0
SET ROLE rs_owner;
CREATE POLICY own ON account TO rs_staff USING (tenant = current_setting('app.tenant', true));

-- One plan, under several roles and settings.
PREPARE ids AS SELECT array_agg(id ORDER BY id), seen(), owners() FROM account;
EXECUTE ids;
-- => {1,2,3,4}|4|4
SET ROLE rs_ann;
EXECUTE ids;
-- => NULL|0|4
SET app.tenant = b;
EXECUTE ids;
-- => {3,4}|2|4
SET app.tenant = a;
EXECUTE ids;
-- => {1,2}|2|4
SET row_security = off;
EXECUTE ids;
-- => ERROR:  42501
SELECT seen();
-- => ERROR:  42501
SELECT owners(), row_security_active('account');
-- => 4|t
COPY account TO STDOUT;
-- => ERROR:  42501
CREATE VIEW restored AS TABLE account;
RESET row_security;
SELECT count(*) FROM restored;
-- => 2
EXECUTE ids;
-- => {1,2}|2|4
SET ROLE rs_bob;
EXECUTE ids;
-- => NULL|0|4
SET ROLE rs_audit;
EXECUTE ids;
-- => {1,2,3,4}|4|4
RESET ROLE;
ALTER ROLE rs_audit NOBYPASSRLS;
ALTER TABLE account FORCE ROW LEVEL SECURITY;
EXECUTE ids;
-- => {1,2,3,4}|4|0
SET ROLE rs_audit;
EXECUTE ids;
-- => NULL|0|0
SET ROLE rs_owner;
EXECUTE ids;
-- => NULL|0|0
ALTER TABLE account NO FORCE ROW LEVEL SECURITY;
ANALYZE account;
SELECT count(*) FROM pg_stats WHERE tablename = 'account';
-- => 4
SET ROLE rs_ann;
SELECT count(*) FROM pg_stats WHERE tablename = 'account';
-- => 0

-- No condition meets a hidden row.
SELECT id FROM account WHERE spy(note) ORDER BY id;
-- => 1
-- => 2
SELECT id FROM account WHERE 100 / balance > 0 ORDER BY id;
-- => 1
-- => 2
SELECT id FROM account WHERE note::int > 0 AND id = 3;
SELECT id FROM account WHERE balance = 0 AND note::int > 0 OR id = 4 AND note::int > 0;
SELECT id FROM account WHERE lower(note) = 'secret';
SELECT min(balance), max(balance) FROM account;
-- => 10|20
SELECT e.id, a.id FROM entry e LEFT JOIN account a ON a.id = e.account AND a.note::int > 0 ORDER BY 1;
-- => 1|1
-- => 2|2
-- => 3|NULL
-- => 4|NULL
SELECT e.id, a.id FROM entry e FULL JOIN account a ON a.note::int = e.id ORDER BY 1;
-- => 1|1
-- => 2|2
-- => 3|NULL
-- => 4|NULL
SELECT e.id FROM entry e JOIN account a ON a.note::int = e.id ORDER BY 1;
-- => 1
-- => 2
SELECT id FROM entry e WHERE EXISTS (SELECT FROM account a WHERE a.id = e.account AND spy(note)) ORDER BY 1;
-- => 1
-- => 2
SELECT id FROM entry e WHERE NOT EXISTS (SELECT FROM account a WHERE a.note::int = e.id) ORDER BY 1;
-- => 3
-- => 4
SELECT id FROM account a WHERE EXISTS (SELECT FROM entry e WHERE e.id = a.note::int) ORDER BY 1;
-- => 1
-- => 2
SELECT id FROM account WHERE note::int IN (SELECT id FROM entry) ORDER BY 1;
-- => 1
-- => 2
SELECT n FROM (SELECT note::int AS n FROM account UNION ALL SELECT 9) u WHERE n > 1 ORDER BY 1;
-- => 2
-- => 9
SELECT note FROM account GROUP BY note HAVING note::int > 1;
-- => 2
WITH a AS (SELECT * FROM account) SELECT id FROM a WHERE note::int = 1;
-- => 1
SELECT l.id FROM entry e, LATERAL (SELECT id FROM account WHERE note::int = e.id LIMIT 1) l ORDER BY 1;
-- => 1
-- => 2
SELECT id FROM account WHERE note::int > 0 ORDER BY id FOR UPDATE;
-- => 1
-- => 2
UPDATE account SET balance = note::int WHERE id = 3;
-- => UPDATE 0
DELETE FROM account WHERE id = 3 AND note::int = 0;
-- => DELETE 0
COPY account TO STDOUT;
-- => 1	a	10	1
-- => 2	a	20	2

-- New rows.
INSERT INTO account VALUES (5, 'a', 50, '5') RETURNING id;
-- => 5
-- => INSERT 0 1
INSERT INTO account VALUES (6, 'b', 0, '6');
-- => ERROR:  42501
INSERT INTO account VALUES (6, NULL, -1, '6');
-- => ERROR:  42501
INSERT INTO account VALUES (6, 'a', -1, '6');
-- => ERROR:  23514
INSERT INTO account VALUES (6, 'a', 1000, '6');
-- => ERROR:  42501
INSERT INTO account VALUES (6, 'a', NULL, '6');
-- => ERROR:  42501
INSERT INTO account VALUES (3, 'a', 0, '3');
-- => ERROR:  23505
INSERT INTO account SELECT n, CASE WHEN n < 190 THEN 'a' ELSE 'b' END, 0, '0' FROM generate_series(100, 200) n;
-- => ERROR:  42501
WITH made AS (INSERT INTO account VALUES (6, 'b', 0, '6')) SELECT 1;
-- => ERROR:  42501
UPDATE account SET tenant = 'b' WHERE id = 1;
-- => ERROR:  42501
UPDATE account SET tenant = 'b';
-- => ERROR:  42501
UPDATE account SET balance = balance + 990 WHERE id = 1;
-- => ERROR:  42501
UPDATE account SET balance = balance + 1 WHERE id = 4;
-- => UPDATE 0
UPDATE account a SET balance = b.balance + 1 FROM account b WHERE b.id = a.id + 1 RETURNING a.id, a.balance;
-- => 1|21
-- => UPDATE 1
INSERT INTO account VALUES (3, 'a', 0, '3') ON CONFLICT DO NOTHING;
-- => INSERT 0 0
INSERT INTO account VALUES (3, 'b', 0, '3') ON CONFLICT DO NOTHING;
-- => ERROR:  42501
INSERT INTO account VALUES (3, 'a', 0, '3') ON CONFLICT (id) DO UPDATE SET tenant = 'a', balance = account.note::int;
-- => ERROR:  42501
INSERT INTO account VALUES (1, 'a', 0, '1') ON CONFLICT (id) DO UPDATE SET tenant = 'b';
-- => ERROR:  42501
INSERT INTO account VALUES (1, 'a', 7, '1') ON CONFLICT (id) DO UPDATE SET balance = account.balance + excluded.balance RETURNING *;
-- => 1|a|28|1
-- => INSERT 0 1

-- No error quotes a row.
CREATE FUNCTION quotes(statement text) RETURNS text LANGUAGE plpgsql AS $$
DECLARE detail text;
BEGIN
  EXECUTE statement;
EXCEPTION WHEN others THEN
  GET STACKED DIAGNOSTICS detail = PG_EXCEPTION_DETAIL;
  RETURN SQLERRM || ': [' || detail || ']';
END $$;
SELECT quotes('UPDATE account SET balance = -1 WHERE id = 1');
-- => new row for relation "account" violates check constraint "account_balance_check": []
SELECT quotes('UPDATE account SET balance = 1000 WHERE id = 1');
-- => new row violates row-level security policy "small" for table "account": []
SELECT quotes('UPDATE account SET id = 3 WHERE id = 5');
-- => duplicate key value violates unique constraint "account_pkey": []
SELECT quotes('INSERT INTO account VALUES (3, ''a'', 0) ON CONFLICT (id) DO UPDATE SET note = 1');
-- => new row violates row-level security policy (USING expression) for table "account": []

-- A trigger's row is the one that counts.
SET ROLE rs_owner;
CREATE FUNCTION swap() RETURNS trigger LANGUAGE plpgsql
  AS $$ BEGIN NEW.tenant := translate(NEW.tenant, 'ab', 'ba'); RETURN NEW; END $$;
CREATE TRIGGER swap BEFORE INSERT OR UPDATE ON account FOR EACH ROW EXECUTE FUNCTION swap();
SET ROLE rs_ann;
INSERT INTO account VALUES (6, 'a', 0, '6');
-- => ERROR:  42501
INSERT INTO account VALUES (6, 'b', 6, '6');
-- => INSERT 0 1
UPDATE account SET balance = 1 WHERE id = 6;
-- => ERROR:  42501
SET ROLE rs_owner;
DROP TRIGGER swap ON account;

-- Views.
CREATE VIEW as_owner AS SELECT id, note FROM account;
CREATE VIEW as_invoker WITH (security_invoker) AS SELECT id, note FROM account;
CREATE VIEW above AS SELECT * FROM as_invoker;
GRANT ALL ON as_owner, as_invoker, above TO public;
SET ROLE rs_ann;
CREATE VIEW anns AS SELECT id, note FROM account;
SELECT (SELECT count(*) FROM as_owner), (SELECT count(*) FROM as_invoker), (SELECT count(*) FROM above);
-- => 6|4|4
SELECT id FROM above WHERE note::int < 5 ORDER BY 1 FOR SHARE;
-- => 1
-- => 2
RESET ROLE;
SELECT count(*) FROM anns WHERE spy(note);
-- => 4
ALTER VIEW anns SET (security_invoker = true);
SELECT count(*), (SELECT reloptions FROM pg_class WHERE relname = 'anns') FROM anns;
-- => 6|{security_invoker=true}
ALTER VIEW anns RESET (security_invoker);
SELECT count(*) FROM anns;
-- => 4
REVOKE SELECT ON account FROM public;
SET ROLE rs_ann;
SELECT count(*) FROM above;
-- => ERROR:  42501
SET ROLE rs_owner;
GRANT SELECT ON account TO public;

-- A policy for each command, with subqueries that have policies of their own.
ALTER TABLE entry ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
CREATE POLICY reads ON entry FOR SELECT USING (EXISTS (SELECT FROM account a WHERE a.id = account) AND amount < 100);
CREATE POLICY adds ON entry FOR INSERT WITH CHECK (amount > 0 AND current_user IN (SELECT who FROM member));
CREATE POLICY edits ON entry FOR UPDATE USING (id > 1) WITH CHECK (amount <= (SELECT balance * 10 FROM account a WHERE a.id = entry.account));
CREATE POLICY drops ON entry FOR DELETE USING (amount = 0);
SET ROLE rs_ann;
TABLE entry;
-- => 1|1|5
SELECT * FROM entry FOR KEY SHARE;
INSERT INTO entry VALUES (5, 4, 1);
-- => INSERT 0 1
INSERT INTO entry VALUES (6, 4, 1) RETURNING 1;
-- => 1
-- => INSERT 0 1
INSERT INTO entry VALUES (7, 4, 1) RETURNING *;
-- => ERROR:  42501
INSERT INTO entry VALUES (7, 4, 1) RETURNING entry;
-- => ERROR:  42501
INSERT INTO entry VALUES (7, 4, 1) ON CONFLICT (id) DO NOTHING;
-- => ERROR:  42501
INSERT INTO entry VALUES (7, 4, 1) ON CONFLICT ON CONSTRAINT entry_pkey DO NOTHING;
-- => ERROR:  42501
INSERT INTO entry VALUES (7, 4, 1) ON CONFLICT DO NOTHING;
-- => INSERT 0 1
INSERT INTO entry VALUES (8, 99, 1);
-- => ERROR:  23503
WITH made AS (INSERT INTO entry VALUES (8, 5, 1), (9, 6, 1) RETURNING id) SELECT sum(id) FROM made;
-- => 17
INSERT INTO entry VALUES (1, 1, 1) ON CONFLICT (id) DO UPDATE SET amount = 2;
-- => ERROR:  42501
INSERT INTO entry VALUES (2, 1, 1) ON CONFLICT (id) DO UPDATE SET amount = 2;
-- => ERROR:  42501
INSERT INTO entry VALUES (8, 1, 1) ON CONFLICT (id) DO UPDATE SET amount = 2;
-- => INSERT 0 1
UPDATE entry SET amount = 61 WHERE id > 0;
-- => ERROR:  42501
UPDATE entry SET amount = 60 WHERE id > 0;
-- => UPDATE 2
UPDATE entry SET amount = 100 WHERE id = 8;
-- => ERROR:  42501
DELETE FROM entry WHERE id = 3;
-- => DELETE 0
DELETE FROM entry RETURNING id;
-- => DELETE 0
DELETE FROM entry;
-- => DELETE 1

-- Foreign keys hold for hidden rows.
UPDATE account SET id = 22 WHERE id = 2;
-- => UPDATE 1
DELETE FROM account WHERE id = 1;
-- => DELETE 1
RESET ROLE;
SELECT * FROM entry ORDER BY id;
-- => 2|22|500
-- => 4|4|7
-- => 5|4|1
-- => 6|4|1
-- => 7|4|1
-- => 8|5|60
-- => 9|6|60
ALTER TABLE entry DROP CONSTRAINT entry_account_fkey, ADD FOREIGN KEY (account) REFERENCES account;
REVOKE SELECT ON member FROM public;
SET ROLE rs_ann;
DELETE FROM account WHERE id = 22;
-- => ERROR:  23503
INSERT INTO entry VALUES (10, 5, 1);
-- => ERROR:  42501

-- A policy that needs nothing of the session leaves a change by key to its own path.
RESET ROLE;
CREATE TABLE plain (id int PRIMARY KEY, open bool, n int);
INSERT INTO plain VALUES (1, true, 1), (2, false, 0), (3, NULL, 0);
-- => INSERT 0 3
GRANT ALL ON plain TO public;
ALTER TABLE plain ENABLE ROW LEVEL SECURITY;
CREATE POLICY open ON plain USING (open) WITH CHECK (true);
SET ROLE rs_ann;
UPDATE plain SET n = n + 1 WHERE id = 1;
-- => UPDATE 1
UPDATE plain SET n = n + 1 WHERE id = 2;
-- => UPDATE 0
DELETE FROM plain WHERE id = 2 AND 1 / n = 1;
-- => DELETE 0
DELETE FROM plain WHERE id = 3 AND 1 / n = 1;
-- => DELETE 0
SELECT * FROM plain WHERE 1 / n = 0;
-- => 1|t|2

-- Recursion.
RESET ROLE;
CREATE POLICY few ON plain AS RESTRICTIVE FOR INSERT WITH CHECK ((SELECT count(*) FROM plain) < 2);
SET ROLE rs_ann;
INSERT INTO plain VALUES (4, true, 0);
-- => INSERT 0 1
INSERT INTO plain VALUES (5, true, 0);
-- => ERROR:  42501
RESET ROLE;
CREATE POLICY circle ON plain FOR SELECT USING (id IN (SELECT n FROM plain));
SET ROLE rs_ann;
TABLE plain;
-- => ERROR:  42P17
RESET ROLE;
ALTER TABLE plain DISABLE ROW LEVEL SECURITY;
SET ROLE rs_ann;
SELECT count(*) FROM plain;
-- => 4
RESET ROLE;
DROP SCHEMA public CASCADE;
CREATE SCHEMA public;
DROP ROLE rs_owner, rs_staff, rs_ann, rs_bob, rs_audit;
