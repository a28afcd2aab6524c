-- The tables of old and new rows that a trigger can name.
CREATE TABLE entry (id int PRIMARY KEY, gone int, amount int, parent int REFERENCES entry ON DELETE CASCADE);
ALTER TABLE entry DROP gone;
CREATE TABLE seen (n serial, what text);
CREATE TABLE fresh (id int);
CREATE FUNCTION news() RETURNS SETOF text LANGUAGE sql AS 'WITH gone AS (DELETE FROM seen RETURNING *) SELECT what FROM gone ORDER BY n';
CREATE FUNCTION count_fresh() RETURNS bigint LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT count(*) FROM fresh); END';
CREATE FUNCTION see_new() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  INSERT INTO seen (what) SELECT concat_ws(' ', tg_name, string_agg(f::text, '' ORDER BY id), count_fresh(), (SELECT count(*) FROM public.fresh)) FROM fresh f;
  RETURN NULL;
END $$;
CREATE FUNCTION see_both() RETURNS trigger LANGUAGE plpgsql AS $$
DECLARE change record;
BEGIN
  FOR change IN SELECT id, fresh.amount - stale.amount AS gain FROM stale JOIN fresh USING (id) ORDER BY id LOOP
    INSERT INTO seen (what) VALUES (concat_ws(' ', tg_name, change));
  END LOOP;
  RETURN NULL;
END $$;
CREATE FUNCTION see_named() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  EXECUTE format('INSERT INTO seen (what) SELECT concat($1, array_agg(id ORDER BY id)) FROM %I', tg_argv[0]) USING tg_name;
  RETURN NULL;
END $$;
CREATE TRIGGER wrong BEFORE INSERT ON entry REFERENCING NEW TABLE n EXECUTE FUNCTION see_new();
-- => ERROR:  42P17
CREATE TRIGGER wrong AFTER INSERT ON entry REFERENCING OLD TABLE o EXECUTE FUNCTION see_new();
-- => ERROR:  42P17
CREATE TRIGGER wrong AFTER DELETE ON entry REFERENCING NEW TABLE n EXECUTE FUNCTION see_new();
-- => ERROR:  42P17
CREATE TRIGGER wrong AFTER UPDATE ON entry REFERENCING NEW TABLE n OLD TABLE n EXECUTE FUNCTION see_new();
-- => ERROR:  42P17
CREATE TRIGGER wrong AFTER UPDATE OF id ON entry REFERENCING NEW TABLE n EXECUTE FUNCTION see_new();
-- => ERROR:  0A000
CREATE TRIGGER wrong AFTER INSERT OR UPDATE ON entry REFERENCING NEW TABLE n EXECUTE FUNCTION see_new();
-- => ERROR:  0A000
CREATE TRIGGER inserted AFTER INSERT ON entry REFERENCING NEW TABLE AS fresh EXECUTE FUNCTION see_new();
CREATE TRIGGER updated AFTER UPDATE ON entry REFERENCING NEW TABLE fresh OLD TABLE stale FOR EACH STATEMENT EXECUTE FUNCTION see_both();
CREATE TRIGGER each_updated AFTER UPDATE ON entry REFERENCING NEW TABLE fresh FOR EACH ROW WHEN (new.id = 1) EXECUTE FUNCTION see_new();
CREATE TRIGGER deleted AFTER DELETE ON entry REFERENCING OLD TABLE "Old" EXECUTE FUNCTION see_named('Old');
SELECT pg_get_triggerdef(oid), tgoldtable, tgnewtable FROM pg_trigger WHERE tgname IN ('updated', 'deleted') ORDER BY 1;
-- => CREATE TRIGGER deleted AFTER DELETE ON public.entry REFERENCING OLD TABLE AS "Old" FOR EACH STATEMENT EXECUTE FUNCTION see_named('Old')|Old|NULL
-- => CREATE TRIGGER updated AFTER UPDATE ON public.entry REFERENCING OLD TABLE AS stale NEW TABLE AS fresh FOR EACH STATEMENT EXECUTE FUNCTION see_both()|stale|fresh
INSERT INTO entry VALUES (1, 10, NULL), (2, NULL, 1), (3, 30, 2);
-- => INSERT 0 3
INSERT INTO entry SELECT 9 WHERE false;
-- => INSERT 0 0
UPDATE entry SET amount = amount + id;
-- => UPDATE 3
INSERT INTO entry VALUES (3, 0), (4, 40) ON CONFLICT (id) DO UPDATE SET amount = 0;
-- => INSERT 0 2
WITH first AS (INSERT INTO entry VALUES (5)) INSERT INTO entry VALUES (6);
-- => INSERT 0 1
COPY entry (id) FROM STDIN;
7
8
\.
-- => COPY 2
DELETE FROM entry WHERE id = 1;
-- => DELETE 1
DELETE FROM entry WHERE false;
-- => DELETE 0
SELECT news();
-- => inserted (1,10,)(2,,1)(3,30,2) 0 0
-- => inserted 0 0
-- => each_updated (1,11,)(2,,1)(3,33,2) 0 0
-- => updated (1,1)
-- => updated (2,)
-- => updated (3,3)
-- => updated (3,-33)
-- => inserted (4,40,) 0 0
-- => inserted (5,,)(6,,) 0 0
-- => inserted (7,,)(8,,) 0 0
-- => deleted{1,2,3}
-- => deleted
INSERT INTO entry SELECT generate_series(100, 399);
-- => INSERT 0 300
SELECT md5(news());
-- => 15f2db99afba90fd292b5593009a4d3f

-- Each of several nested statements has its own, and none can be changed.
CREATE FUNCTION echo() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  IF EXISTS (SELECT FROM added WHERE id < 3) THEN INSERT INTO fresh SELECT id + 1 FROM added; END IF;
  INSERT INTO seen (what) SELECT id FROM added;
  IF EXISTS (SELECT FROM added WHERE id = 9) THEN DELETE FROM added; END IF;
  RETURN NULL;
END $$;
CREATE TRIGGER echoes AFTER INSERT ON fresh REFERENCING NEW TABLE added EXECUTE FUNCTION echo();
INSERT INTO fresh VALUES (1);
-- => INSERT 0 1
INSERT INTO fresh VALUES (9);
-- => ERROR:  0A000
SELECT news();
-- => 3
-- => 2
-- => 1
