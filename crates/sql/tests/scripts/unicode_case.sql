-- The default collation knows Unicode's letters, and the others only those of ASCII.
SHOW lc_ctype;
-- => C.UTF-8
SELECT lower('MÜLLER ΣΑΣ İ ẞ Ⱥ'), upper('straße ǆ ÿ ı ᾀ'), initcap('élan-éCLAIR ǆx 1é ٣é');
-- => müller σασ i ß ⱥ|STRAßE Ǆ Ÿ I ᾈ|Élan-Éclair Ǆx 1é ٣é
CREATE TABLE payee (name text, code text COLLATE "C");
CREATE UNIQUE INDEX ON payee (lower(name));
CREATE UNIQUE INDEX ON payee (lower(code));
INSERT INTO payee VALUES ('Müller', 'É');
-- => INSERT 0 1
INSERT INTO payee VALUES ('MÜLLER', 'x');
-- => ERROR:  23505
INSERT INTO payee VALUES ('ÄRGER', 'é');
-- => INSERT 0 1
SELECT name FROM payee WHERE name ILIKE 'MÜL_ER' AND name ~* '^mÜ' AND name NOT ILIKE ALL (ARRAY['ä%']);
-- => Müller
SELECT name FROM payee WHERE lower(name) = 'ärger';
-- => ÄRGER
SELECT name FROM payee WHERE lower(name COLLATE "C") = 'Ärger';
-- => ÄRGER
SELECT lower(code), lower(code COLLATE "default"), lower(name || code), lower(code::varchar(5)), lower('É'::name), lower('É' COLLATE "POSIX"),
  code ILIKE 'é', 'É' ILIKE lower(name) COLLATE "C", code ILIKE ANY (ARRAY['é']), lower(length(code) || 'É') FROM payee WHERE code = 'É';
-- => É|é|müllerÉ|É|É|É|f|f|f|1é
SELECT lower(c), lower(m), lower(w), lower(s), lower(u), lower(v), lower(k), lower(n), lower(a[1]) FROM
  (SELECT code c, first_value(code) OVER () w, CASE WHEN true THEN code END k, nullif(code || random()::int * 0, '') n, ARRAY[code] a FROM payee WHERE code = 'É') one,
  (SELECT min(code) m, (SELECT min(code) FROM payee) s FROM payee) two, unnest(a) u, LATERAL (VALUES (c), ('É')) three (v);
-- => É|É|É|É|É|É|É|É0|É
-- => É|É|É|É|É|É|É|É0|É
WITH both_kinds AS (SELECT code FROM payee UNION SELECT 'Ö') SELECT lower(code) FROM both_kinds ORDER BY 1;
-- => É
-- => Ö
-- => é
CREATE DOMAIN token AS text COLLATE "C";
CREATE FUNCTION folded(p payee) RETURNS text LANGUAGE plpgsql AS 'BEGIN RETURN lower(p.name) || lower(p.code); END';
SELECT lower('É'::token), folded(('É', 'É'));
-- => É|éÉ
-- A new collation gives an index other keys.
ALTER TABLE payee ALTER code TYPE text;
-- => ERROR:  23505
ALTER TABLE payee ALTER name TYPE text COLLATE "C";
SELECT name FROM payee WHERE lower(name) = 'Ärger';
-- => ÄRGER
INSERT INTO payee VALUES ('MÜLLER', 'x');
-- => INSERT 0 1

-- Regular expressions.
SELECT regexp_matches('Zoë née Müller, ٣ 日本', '\m\w+\M', 'g');
-- => {Zoë}
-- => {née}
-- => {Müller}
-- => {٣}
-- => {日本}
SELECT regexp_replace('Zoë née', '\w', '.', 'g'), regexp_replace('Zoë née' COLLATE "C", '\w', '.', 'g'), regexp_replace('é aé', '\y', '|', 'g');
-- => ... ...|..ë .é.||é| |aé|
SELECT regexp_match('naïve café', '(\w+)\s(\w{1,255}?)(é)$'), 'Élan' ~ '^[[:upper:]][[:lower:]]+$', 'É' ~* '[à-ÿ]', 'É' SIMILAR TO '[[:alpha:]]';
-- => {naïve,caf,é}|t|t|t
SELECT regexp_split_to_array(E'é\u2003b\u00a0c', '\s'), regexp_count(E'é\né', '(?n)^\w$'), 'é' ~ '[^\w]', 'é' ~ '\W', '٣' ~ '\d';
-- => {é,b c}|2|f|f|f
