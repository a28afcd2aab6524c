CREATE SCHEMA app;
CREATE SCHEMA app;
-- => ERROR:  42P06
CREATE SCHEMA IF NOT EXISTS app;
CREATE SCHEMA pg_mine;
-- => ERROR:  42939
CREATE TYPE app.state AS ENUM ('new', 'paid');
CREATE TYPE app.state AS ENUM ();
-- => ERROR:  42710
CREATE TABLE app.state (k int);
-- => ERROR:  42710
CREATE TABLE bad (s state);
-- => ERROR:  42704
SET search_path = app, public;
CREATE TABLE orders (id serial PRIMARY KEY, s state NOT NULL DEFAULT 'new', seen state[], CHECK (s <> 'paid'::state OR id > 1));
CREATE INDEX ON orders (s);
CREATE TABLE public.orders (other int);
INSERT INTO orders DEFAULT VALUES;
-- => INSERT 0 1
INSERT INTO orders (s) VALUES ('lost');
-- => ERROR:  22P02
ALTER TYPE state ADD VALUE 'held' BEFORE 'paid';
ALTER TYPE state ADD VALUE 'held';
-- => ERROR:  42710
ALTER TYPE state ADD VALUE IF NOT EXISTS 'held';
ALTER TYPE state ADD VALUE 'x' AFTER 'lost';
-- => ERROR:  22023
INSERT INTO orders (id, s, seen) VALUES (5, 'paid', '{new,held}'), (6, 'held', NULL);
-- => INSERT 0 2
SELECT * FROM orders WHERE s > 'new' ORDER BY s;
-- => 6|held|NULL
-- => 5|paid|{new,held}
RESET search_path;
SELECT count(*) FROM orders;
-- => 0
-- Stored expressions follow renames.
ALTER TYPE app.state RENAME VALUE 'new' TO 'fresh';
ALTER TYPE app.state RENAME TO phase;
ALTER SCHEMA app RENAME TO shop;
INSERT INTO shop.orders DEFAULT VALUES RETURNING *;
-- => 2|fresh|NULL
-- => INSERT 0 1
UPDATE shop.orders SET s = 'paid' WHERE id = 1;
-- => ERROR:  23514
SELECT 'held'::shop.phase < 'paid';
-- => t
-- As migrations replace an enum.
CREATE TYPE next AS ENUM ('paid', 'held', 'fresh');
ALTER TABLE shop.orders DROP CONSTRAINT orders_check, ALTER s DROP DEFAULT;
ALTER TABLE shop.orders ALTER s TYPE next USING s::text::next;
SELECT id, s FROM shop.orders ORDER BY s, id;
-- => 5|paid
-- => 6|held
-- => 1|fresh
-- => 2|fresh
DROP TYPE shop.phase;
-- => ERROR:  2BP01
DROP TYPE shop.phase CASCADE;
DROP TYPE shop.phase;
-- => ERROR:  42704
DROP TYPE IF EXISTS shop.phase;
SELECT * FROM shop.orders WHERE id = 5;
-- => 5|paid
DROP SCHEMA shop;
-- => ERROR:  2BP01
DROP SCHEMA shop CASCADE;
DROP SCHEMA shop;
-- => ERROR:  3F000
DROP SCHEMA IF EXISTS shop;
SELECT * FROM shop.orders;
-- => ERROR:  42P01
DROP TABLE shop.orders;
-- => ERROR:  3F000
DROP TYPE next;
DROP SCHEMA public CASCADE;
CREATE TABLE t (k int);
-- => ERROR:  3F000
CREATE SCHEMA public;
CREATE TABLE orders (k int);

-- An enum's array type has a name, and a constant of regtype depends on its enum.
RESET search_path;
CREATE SCHEMA arrayed;
CREATE TYPE arrayed.hue AS ENUM ('red');
CREATE TABLE arrayed.paint (hues arrayed._hue DEFAULT '{red}'::arrayed._hue);
ALTER TYPE arrayed.hue RENAME TO tint;
INSERT INTO arrayed.paint DEFAULT VALUES RETURNING hues, pg_typeof(hues), 'arrayed._tint'::regtype;
-- => {red}|arrayed.tint[]|arrayed.tint[]
-- => INSERT 0 1
SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef WHERE adrelid = 'arrayed.paint'::regclass;
-- => '{red}'::arrayed.tint[]
DROP TABLE arrayed.paint;
CREATE VIEW arrayed.kind AS SELECT 'arrayed.tint[]'::regtype;
DROP TYPE arrayed.tint;
-- => ERROR:  2BP01
DROP SCHEMA arrayed CASCADE;

-- A regnamespace constant depends on its schema.
CREATE SCHEMA named;
CREATE VIEW names_it AS SELECT 'named'::regnamespace;
CREATE TABLE holds_it (a regnamespace DEFAULT 'named' CHECK (a <> 'named'::regnamespace), b regnamespace DEFAULT 'pg_catalog');
SELECT classid::regclass, refclassid::regclass FROM pg_depend WHERE refobjid = 'named'::regnamespace ORDER BY classid::regclass::text;
-- => pg_attrdef|pg_namespace
-- => pg_constraint|pg_namespace
-- => pg_rewrite|pg_namespace
DROP SCHEMA named;
-- => ERROR:  2BP01
DROP SCHEMA named CASCADE;
SELECT to_regclass('names_it');
-- => NULL
INSERT INTO holds_it DEFAULT VALUES RETURNING *;
-- => NULL|pg_catalog
-- => INSERT 0 1

-- A step that has been done already is no error.
CREATE TYPE public.stage AS ENUM ('held', 'settled');
ALTER TYPE public.stage ADD VALUE IF NOT EXISTS 'held' BEFORE 'paid';
ALTER TYPE public.stage ADD VALUE 'held' BEFORE 'paid';
-- => ERROR:  42710
ALTER TYPE public.stage SET SCHEMA public;
SELECT enum_range(NULL::public.stage);
-- => {held,settled}

-- A DROP finds all of its names before it drops any.
CREATE SCHEMA behind;
CREATE TYPE behind.stage AS ENUM ('paid');
CREATE TABLE behind.payments AS SELECT 1 AS id, 'paid'::behind.stage;
-- => SELECT 1
SET search_path = public, behind;
DROP TYPE public.stage, stage CASCADE;
TABLE payments;
-- => 1|paid
