CREATE TABLE a AS SELECT g AS id, nullif(g % 10, 3) AS k, g % 7 AS h, (g % 13) / 4.0 AS n FROM generate_series(1, 300) g;
-- => SELECT 300
CREATE TABLE b AS SELECT * FROM a WHERE id % 3 > 0;
-- => SELECT 200

-- Correlated subqueries without an index, which are hashed once they have run a few times.
SELECT count(x), sum(x) FROM a LEFT JOIN LATERAL (SELECT a.k + b.k AS x, b.id FROM b) s ON s.id = a.id;
-- => 180|1680
SELECT count(*) FROM a WHERE h = 0 OR EXISTS (SELECT FROM b WHERE b.id = a.id + 1 AND b.h < a.k AND b.n > 1);
-- => 98
SELECT sum((SELECT max(b.id) FROM b WHERE b.k = a.k AND a.h = b.h)) FROM a;
-- => 65560
SELECT sum((SELECT b.id FROM b WHERE b.k = a.k LIMIT 1)) FROM a;
-- => 2160
SELECT count(*) FROM a WHERE h IN (SELECT h FROM b WHERE b.k = a.k AND b.id < 40);
-- => 109
SELECT count(*) FROM a WHERE h NOT IN (SELECT k FROM b WHERE b.h = a.k AND b.id < 40);
-- => 197
SELECT sum((WITH c AS MATERIALIZED (SELECT * FROM b WHERE b.h = o.h)
            SELECT sum((SELECT count(*) FROM c WHERE c.k = a.k)) FROM a)) FROM a o WHERE id < 5;
-- => 3090
WITH RECURSIVE r (v, depth) AS (
  SELECT id, 0 FROM b
  UNION SELECT s.* FROM a, LATERAL (SELECT v / 2 + a.h, depth + 1 FROM r WHERE r.v = a.id AND depth < 4) s)
SELECT count(*), sum(v) FROM r;
-- => 487|45455
SELECT count(*) FROM a JOIN b ON a.id < 20 AND b.k > 2 OR a.id = 30 AND b.h = 4;
-- => 2309

-- An array that is the same for every row.
PREPARE p (int[]) AS SELECT count(*) FILTER (WHERE k = ANY ($1)), count(*) FILTER (WHERE k <> ALL ($1)) FROM a;
EXECUTE p ('{9,1,1}');
-- => 60|210
EXECUTE p ('{9,NULL}');
-- => 30|0
EXECUTE p ('{}');
-- => 0|300
EXECUTE p (NULL);
-- => 0|0

-- Frames that move.
SELECT md5(string_agg(w::text, '' ORDER BY id)) FROM (
  SELECT id, count(k) OVER w, sum(k) OVER w, avg(n) OVER w, min(n) OVER w, max(id % 50) OVER w, stddev(n) OVER w,
         bool_and(k > 0) OVER w, sum(h) FILTER (WHERE k > 5) OVER w, sum(n::float8 / 3) OVER w, array_agg(k) OVER w
  FROM a WINDOW w AS (ORDER BY id ROWS BETWEEN 20 PRECEDING AND 3 FOLLOWING)) w;
-- => 4e125ad4f91ff01ca04f7098b352a160
SELECT md5(string_agg(w::text, '' ORDER BY id)) FROM (
  SELECT id, sum(id) OVER (ORDER BY id ROWS BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING),
         sum(id) OVER (ORDER BY id ROWS BETWEEN 30 FOLLOWING AND 60 FOLLOWING),
         sum(id) OVER (ORDER BY id ROWS BETWEEN 3 PRECEDING AND 5 PRECEDING),
         min(id) OVER (ORDER BY k GROUPS BETWEEN 2 PRECEDING AND 1 PRECEDING),
         count(*) OVER (ORDER BY id * id % 401 RANGE BETWEEN 15 PRECEDING AND 2 PRECEDING)
  FROM a) w;
-- => 10561041cf543426ef3452182179edf6

-- Two indexes race, and either may end first, with rows of the other already emitted.
CREATE TABLE r (tenant int, id int, ref int, PRIMARY KEY (tenant, id));
INSERT INTO r SELECT g % 2 + g / 2990 * 2, g, CASE WHEN g % 3 = 0 THEN 0 ELSE g % 100 END FROM generate_series(1, 3000) g;
-- => INSERT 0 3000
CREATE INDEX ON r (ref);
SELECT t, f, (SELECT (count(*), sum(id)) FROM r WHERE tenant = t AND ref = f)
FROM generate_series(0, 2) t, generate_series(0, 2) f ORDER BY t, f;
-- => 0|0|(518,775506)
-- => 0|1|(0,)
-- => 0|2|(20,29040)
-- => 1|0|(498,744012)
-- => 1|1|(20,28020)
-- => 1|2|(0,)
-- => 2|0|(2,5994)
-- => 2|1|(0,)
-- => 2|2|(0,)
UPDATE r SET id = -id, ref = 1 WHERE tenant = 1 AND ref = 1;
-- => UPDATE 20
SELECT count(*) FROM (SELECT FROM r WHERE tenant = 1 AND ref = 1 AND id % 7 < 0 FOR UPDATE) s;
-- => 17

-- An index range that an outer row chooses serves that row alone.
CREATE TABLE daily (day timestamp PRIMARY KEY, total int);
INSERT INTO daily SELECT timestamp '2024-01-01' + g * interval '1 day', 100 + g FROM generate_series(0, 30) g;
-- => INSERT 0 31
SELECT d::date, total FROM generate_series(date '2024-01-01', date '2024-01-05', '1 day') d JOIN daily ON day = d ORDER BY 1;
-- => 2024-01-01|100
-- => 2024-01-02|101
-- => 2024-01-03|102
-- => 2024-01-04|103
-- => 2024-01-05|104
CREATE TABLE account AS SELECT g AS id, g + 1 AS savings, 'EUR'::text AS currency FROM generate_series(1, 6) g;
-- => SELECT 6
CREATE TABLE entry (id int PRIMARY KEY, payer int, kind int, currency text, amount int);
CREATE INDEX ON entry (payer);
INSERT INTO entry SELECT g, g % 6 + 1, g / 6 % 2, 'EUR', g FROM generate_series(1, 180) g;
-- => INSERT 0 180
SELECT id, (SELECT sum(amount) FROM entry e WHERE e.currency = a.currency
    AND (e.payer = a.id AND e.kind = 0 OR e.payer = a.savings AND e.kind = 1)) FROM account a ORDER BY id;
-- => 1|2805
-- => 2|2655
-- => 3|2685
-- => 4|2715
-- => 5|2745
-- => 6|1335
SELECT id, (SELECT sum(amount) FROM entry e WHERE e.currency = a.currency
    AND (e.payer, e.kind) IN ((a.id, 0), (a.savings, 1))) FROM account a ORDER BY id;
-- => 1|2805
-- => 2|2655
-- => 3|2685
-- => 4|2715
-- => 5|2745
-- => 6|1335

-- A volatile LATERAL subquery runs for each outer row, even if what reads that row is never used.
CREATE SEQUENCE reference;
SELECT count(DISTINCT number), count(DISTINCT token) FROM account a
    CROSS JOIN LATERAL (SELECT nextval('reference') AS number, gen_random_uuid() AS token, a.id * 0.01 AS fee) x;
-- => 6|6
SELECT count(DISTINCT number) FROM account a LEFT JOIN LATERAL (SELECT nextval('reference') AS number, a.id) x ON true;
-- => 6
SELECT count(DISTINCT number) FROM account a, LATERAL (SELECT nextval('reference') AS number WHERE true OR a.id > 0) x;
-- => 6
SELECT count(DISTINCT number) FROM account a, LATERAL (SELECT * FROM (SELECT nextval('reference') AS number, a.id) y) x;
-- => 6
SELECT count(DISTINCT number) FROM account a,
    LATERAL (SELECT nextval('reference') AS number, a.id UNION ALL SELECT nextval('reference'), 0) x;
-- => 12
