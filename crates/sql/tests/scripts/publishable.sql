-- psql names a publication FOR ALL TABLES only for these, and tools list by it the tables that they can capture.
CREATE TABLE payment (id serial PRIMARY KEY);
CREATE TABLE entry (id int) PARTITION BY RANGE (id);
CREATE TABLE early PARTITION OF entry DEFAULT;
CREATE TEMPORARY TABLE scratch (id int);
CREATE VIEW recent AS TABLE payment;
CREATE TYPE pair AS (a int, b int);
SELECT name, pg_relation_is_publishable(name::regclass)
FROM unnest('{payment,entry,early,scratch,recent,pair,payment_pkey,payment_id_seq,pg_class}'::text[]) name;
-- => payment|t
-- => entry|t
-- => early|t
-- => scratch|f
-- => recent|f
-- => pair|f
-- => payment_pkey|f
-- => payment_id_seq|f
-- => pg_class|f
SELECT pg_relation_is_publishable(7::regclass);
-- => NULL
SELECT relname FROM pg_class WHERE pg_relation_is_publishable(oid) ORDER BY 1;
-- => early
-- => entry
-- => payment
