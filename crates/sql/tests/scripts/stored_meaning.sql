-- A new column changes no view, however deep its star or its name is.
CREATE TABLE person (id int PRIMARY KEY, name text);
INSERT INTO person VALUES (1, 'a');
-- => INSERT 0 1
CREATE TABLE team (who text, id int);
INSERT INTO team VALUES ('a', 1), ('b', 2);
-- => INSERT 0 2
CREATE VIEW as_json AS SELECT to_jsonb(q) FROM (SELECT * FROM person) q;
CREATE VIEW seen AS SELECT id FROM person WHERE EXISTS (SELECT FROM team WHERE who = name);
CREATE VIEW paired AS SELECT * FROM person NATURAL JOIN team;
CREATE VIEW taken_apart AS SELECT (p).*, 7 AS last FROM person p;
CREATE VIEW whole AS SELECT to_jsonb(person) FROM person;
CREATE VIEW by_alias AS SELECT id % 2 AS odd, count(*) FROM team GROUP BY odd;
CREATE VIEW qualified AS SELECT public.person.name FROM public.person;
ALTER TABLE person ADD secret text DEFAULT 'hidden';
ALTER TABLE team ADD name text DEFAULT 'z', ADD odd int DEFAULT 0;
ALTER TABLE person RENAME name TO called;
ALTER TABLE person RENAME TO human;
CREATE SCHEMA other;
ALTER TABLE human SET SCHEMA other;
ALTER SCHEMA other RENAME TO elsewhere;
SELECT * FROM as_json;
-- => {"id": 1, "name": "a"}
SELECT * FROM seen;
-- => 1
SELECT * FROM paired;
-- => 1|a|a
SELECT * FROM taken_apart;
-- => 1|a|7
SELECT * FROM whole;
-- => {"id": 1, "called": "a", "secret": "hidden"}
SELECT * FROM by_alias ORDER BY 1;
-- => 0|1
-- => 1|1
SELECT * FROM qualified;
-- => a
ALTER TABLE elsewhere.human DROP secret;
ALTER TABLE team DROP who;
-- => ERROR:  2BP01
DROP SCHEMA elsewhere CASCADE;
-- The reader's search path chooses nothing, and the reader needs no right to the tables' schema.
CREATE SCHEMA hidden;
CREATE TABLE hidden.members (n int);
INSERT INTO hidden.members VALUES (1);
-- => INSERT 0 1
SET search_path = hidden;
CREATE VIEW public.mine AS WITH members AS (SELECT * FROM members) SELECT n FROM members;
RESET search_path;
CREATE TABLE members (n int);
CREATE ROLE stored_reader;
GRANT SELECT ON mine TO stored_reader;
SET ROLE stored_reader;
SELECT * FROM mine;
-- => 1
RESET ROLE;
DROP SCHEMA hidden CASCADE;
DROP ROLE stored_reader;
-- Labels and types are followed through renames, in arrays too.
CREATE TYPE state AS ENUM ('open', 'held', 'gone');
CREATE TABLE ticket (seat int, s state DEFAULT 'open' CHECK (s <> 'gone'), note text DEFAULT 'open');
CREATE UNIQUE INDEX ON ticket (seat) WHERE s = ANY ('{open,held}');
CREATE VIEW open_seats AS SELECT seat, q.state FROM ticket, (SELECT 'held'::state) q WHERE s IN ('open', 'gone');
INSERT INTO ticket VALUES (7);
-- => INSERT 0 1
ALTER TYPE state RENAME VALUE 'open' TO 'booked';
ALTER TYPE state RENAME VALUE 'gone' TO 'open';
ALTER TYPE state RENAME TO status;
CREATE TYPE state AS ENUM ('held');
INSERT INTO ticket VALUES (7, 'booked');
-- => ERROR:  23505
INSERT INTO ticket VALUES (8, 'open');
-- => ERROR:  23514
INSERT INTO ticket VALUES (9) RETURNING *;
-- => 9|booked|open
-- => INSERT 0 1
SELECT * FROM open_seats ORDER BY 1;
-- => 7|held
-- => 9|held
SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef WHERE adrelid = 'ticket'::regclass ORDER BY adnum;
-- => 'booked'::status
-- => 'open'::text
SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE conrelid = 'ticket'::regclass;
-- => CHECK ((s <> 'open'::status))
SELECT indexdef FROM pg_indexes WHERE tablename = 'ticket';
-- => CREATE UNIQUE INDEX ticket_seat_idx ON public.ticket USING btree (seat) WHERE (s = ANY ('{booked,held}'::status[]))
CREATE TABLE labelled (t text DEFAULT 'held'::state::text CHECK (t::state = 'held'));
DROP TYPE state;
-- => ERROR:  2BP01
DROP TYPE state CASCADE;
INSERT INTO labelled VALUES (DEFAULT), ('other') RETURNING t;
-- => NULL
-- => other
-- => INSERT 0 2
-- A time is read once, in the zone of whoever made the definition.
SET timezone = 'UTC';
CREATE TABLE pay (at timestamptz, day date, cents int);
INSERT INTO pay VALUES ('2030-01-01 02:00', '2029-01-01', 5), ('2030-01-01 12:00', '2029-01-01', 7);
-- => INSERT 0 2
CREATE VIEW daily AS SELECT date_bin('1 day', at, '2030-01-01'), sum(cents) FROM pay GROUP BY date_bin('1 day', at, '2030-01-01');
CREATE VIEW late AS SELECT cents FROM pay WHERE '2030-01-01' BETWEEN day AND at AND at > timestamptz '2030-01-01';
SET timezone = 'America/New_York';
SELECT sum FROM daily;
-- => 12
SELECT * FROM late ORDER BY 1;
-- => 5
-- => 7
SET timezone = 'UTC';
-- A literal keeps its type when its column changes.
CREATE TABLE payout (cents int CHECK (cents <= '500'), at timestamp, gap interval day DEFAULT '3');
CREATE INDEX ON payout (cents) WHERE at >= '2030-06-01';
ALTER TABLE payout ALTER cents TYPE text;
-- => ERROR:  42883
ALTER TABLE payout ALTER at TYPE timestamptz;
-- => ERROR:  42P17
ALTER TABLE payout ALTER cents TYPE bigint;
INSERT INTO payout VALUES (501);
-- => ERROR:  23514
INSERT INTO payout VALUES (500) RETURNING gap;
-- => 3 days
-- => INSERT 0 1
-- Columns are followed by position, also into a copy of the table.
CREATE TABLE swap (gone int, a int, b int, total int GENERATED ALWAYS AS (swap.a + 10 * b) STORED, CHECK (a < b));
ALTER TABLE swap DROP gone;
ALTER TABLE swap RENAME a TO c;
ALTER TABLE swap RENAME b TO a;
ALTER TABLE swap RENAME TO swapped;
CREATE TABLE copied (first int, second int, LIKE swapped INCLUDING ALL);
INSERT INTO copied VALUES (0, 0, 2, 1);
-- => ERROR:  23514
INSERT INTO copied VALUES (0, 0, 1, 2) RETURNING total;
-- => 21
-- => INSERT 0 1
SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE conrelid = 'copied'::regclass;
-- => CHECK ((c < a))
-- So are sequences.
CREATE SEQUENCE numbers;
CREATE TABLE numbered (n text DEFAULT 'n' || nextval('numbers'), path text DEFAULT 'C:\temp', raw bytea DEFAULT '\x61');
CREATE VIEW drawn AS SELECT nextval('numbers');
ALTER SEQUENCE numbers RENAME TO counter;
CREATE SEQUENCE numbers START 100;
INSERT INTO numbered DEFAULT VALUES RETURNING n;
-- => n1
-- => INSERT 0 1
SELECT * FROM drawn;
-- => 2
SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef WHERE adrelid = 'numbered'::regclass AND adnum > 1 ORDER BY adnum;
-- => 'C:\temp'::text
-- => '\x61'::bytea
DROP SEQUENCE counter;
-- => ERROR:  2BP01
DROP SEQUENCE counter CASCADE;
INSERT INTO numbered DEFAULT VALUES RETURNING n;
-- => NULL
-- => INSERT 0 1

-- A cast to an enum may be written as a call, and then follows the enum's name.
CREATE TYPE "Review" AS ENUM ('open', 'done');
CREATE TABLE reviewed (id int, review "Review" DEFAULT "Review"('open'));
CREATE VIEW is_reviewed AS SELECT review = public."Review"('done'::text) AS done FROM reviewed;
SELECT "Review"('done'::text), text('open'::"Review"), "Review"("Review"('open'));
-- => done|open|open
SELECT "Review"(1);
-- => ERROR:  42883
SELECT "Review"('lost');
-- => ERROR:  22P02
ALTER TYPE "Review" RENAME TO review_state;
ALTER TYPE review_state RENAME VALUE 'open' TO 'new';
INSERT INTO reviewed VALUES (1) RETURNING review;
-- => new
-- => INSERT 0 1
TABLE is_reviewed;
-- => f
SELECT "Review"('done');
-- => ERROR:  42883

-- A rename changes the keys of a whole row as JSON, whatever is then taken from that.
CREATE TABLE keyed (x int, CHECK ((to_jsonb(keyed))['x'] IS DISTINCT FROM '0'));
CREATE VIEW keyed_keys AS SELECT (jsonb_each(to_jsonb(keyed))).key FROM keyed;
ALTER TABLE keyed RENAME x TO y;
INSERT INTO keyed VALUES (0);
-- => INSERT 0 1
TABLE keyed_keys;
-- => y
-- A column that is called as a function stays the same column.
CREATE TABLE called (x int, z int, CHECK (x(called) > 0));
CREATE VIEW called_x AS SELECT x(called) FROM called;
ALTER TABLE called RENAME x TO count;
ALTER TABLE called RENAME z TO x;
INSERT INTO called VALUES (1, 0);
-- => INSERT 0 1
INSERT INTO called VALUES (0, 1);
-- => ERROR:  23514
TABLE called_x;
-- => 1
