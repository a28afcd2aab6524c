-- Routines, triggers and users' types. Some come before what they need, so a dump must reorder them.
CREATE SCHEMA books;
CREATE DOMAIN books.cents AS bigint DEFAULT 0 NOT NULL;
CREATE DOMAIN code AS varchar(3) COLLATE "C" CHECK (VALUE = upper(VALUE));
CREATE TYPE amount AS (gone int, value books.cents, unit code);
CREATE TYPE side AS ENUM ('debit', 'credit');
ALTER TYPE amount DROP ATTRIBUTE gone, ADD ATTRIBUTE side side;
CREATE FUNCTION is_sane(bigint) RETURNS boolean IMMUTABLE STRICT LANGUAGE sql AS 'SELECT $1 >= 0';
ALTER DOMAIN books.cents ADD CONSTRAINT sane CHECK (is_sane(VALUE));
CREATE TABLE wallet (id int PRIMARY KEY, balance books.cents, last amount, past amount[], units code[]);
CREATE VIEW funded AS SELECT id, balance FROM wallet WHERE balance > 0;
ALTER DOMAIN code ADD CONSTRAINT no_test CHECK (VALUE <> 'XTS') NOT VALID;
CREATE FUNCTION books.pay(who int, cents books.cents = 1, VARIADIC notes text[] = '{}')
  RETURNS SETOF funded SECURITY DEFINER SET search_path = public, pg_temp ROWS 1 LANGUAGE plpgsql AS $$
BEGIN
  UPDATE wallet SET balance = balance + cents WHERE id = who;
  RETURN QUERY SELECT * FROM funded WHERE id = who;
END $$;
CREATE PROCEDURE total(OUT cents numeric) LANGUAGE sql AS 'SELECT sum(balance) FROM public.wallet';
CREATE FUNCTION wallets() RETURNS SETOF wallet STABLE LANGUAGE sql AS 'TABLE public.wallet';
CREATE FUNCTION remember() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  NEW.last := (NEW.balance - OLD.balance, TG_ARGV[0], 'credit');
  NEW.past := OLD.past || NEW.last;
  INSERT INTO public.history VALUES (OLD);
  RETURN NEW;
END $$;
CREATE TRIGGER remember BEFORE UPDATE OF balance ON wallet FOR EACH ROW
  WHEN (NEW.balance > OLD.balance) EXECUTE FUNCTION remember('EUR');
CREATE CONSTRAINT TRIGGER late AFTER DELETE ON wallet INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION remember();
CREATE TRIGGER instead INSTEAD OF INSERT ON funded FOR EACH ROW EXECUTE FUNCTION remember();
ALTER TABLE wallet DISABLE TRIGGER late, ADD CHECK (is_sane(id)), ADD fine boolean DEFAULT is_sane(1);
CREATE TABLE history (was wallet);
CREATE VIEW units AS SELECT id, (last).unit, w AS whole FROM wallets() w;
CREATE INDEX ON wallet (id) WHERE is_sane(balance);
COMMENT ON FUNCTION books.pay IS 'adds';
COMMENT ON TRIGGER remember ON wallet IS 'keeps';
COMMENT ON TYPE amount IS 'money';
COMMENT ON COLUMN amount.unit IS 'ISO';
COMMENT ON DOMAIN code IS 'letters';
REVOKE ALL ON FUNCTION books.pay FROM public;
ALTER DEFAULT PRIVILEGES IN SCHEMA books GRANT EXECUTE ON FUNCTIONS TO public;
INSERT INTO wallet (id, units) VALUES (1, '{EUR,NULL}'), (2, NULL);
SELECT books.pay(1, 5), books.pay(1);
