-- What release 0.9.0 was the first to store.
CREATE TABLE later.marks (id int PRIMARY KEY, at pg_lsn, secret text);
ALTER TABLE later.marks REPLICA IDENTITY FULL;
INSERT INTO later.marks VALUES (1, '16/B374D848', 'hidden');
CREATE VIEW later.guarded WITH (security_barrier) AS SELECT id FROM later.marks;
CREATE ROLE keeper LOGIN CREATEROLE REPLICATION CONNECTION LIMIT 3 VALID UNTIL '2040-01-01 00:00+00';
GRANT clerks TO keeper WITH ADMIN OPTION;
GRANT SELECT (id, at) ON later.marks TO clerk;
GRANT SELECT ON later.guarded TO keeper WITH GRANT OPTION;
CREATE PUBLICATION books FOR TABLE wallets, later.marks WITH (publish = 'insert, update');
SELECT FROM pg_create_logical_replication_slot('reader', 'pgoutput');
CHECKPOINT;
