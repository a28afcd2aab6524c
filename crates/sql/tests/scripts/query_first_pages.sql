-- The first rows of an order, where an index serves only its first keys, or each part of a union.
CREATE TABLE bill (id int PRIMARY KEY, due int, amount int, payer int);
INSERT INTO bill SELECT n, nullif(n / 45, 3), n * 7919 % 101, n % 50 FROM generate_series(1, 9000) n;
-- => INSERT 0 9000
CREATE TABLE refund (id bigint PRIMARY KEY, due int, amount int);
INSERT INTO refund SELECT 3 * n, n / 20, n * 31 % 17 FROM generate_series(1, 3000) n;
-- => INSERT 0 3000
CREATE TABLE line (bill int, place int, PRIMARY KEY (bill, place));
INSERT INTO line SELECT id, place FROM bill, generate_series(1, 3) place WHERE id % 7 > 0;
-- => INSERT 0 23145
CREATE INDEX ON bill (due);
CREATE INDEX ON refund (due);
CREATE VIEW event AS SELECT id, due, amount FROM bill UNION ALL SELECT id, due, -amount FROM refund
    UNION ALL SELECT 0, 1, 1;
CREATE VIEW guarded WITH (security_barrier) AS SELECT * FROM event WHERE amount <> 0;
ANALYZE bill, refund, line;
SELECT array(SELECT id FROM bill ORDER BY due, amount DESC, id LIMIT 12 OFFSET 40);
-- => {10,42,5,37,64,59,54,86,49,81,76,71}
SELECT array(SELECT id FROM bill ORDER BY due DESC, amount, id LIMIT 12 OFFSET 40);
-- => {145,150,155,160,165,9000,8989,8957,8994,8962,8999,8967}
SELECT array(SELECT id FROM bill WHERE due > 198 ORDER BY due, amount, id LIMIT 50 OFFSET 40);
-- => {8964,8969,8974,8979,8984,9000}
SELECT count(*), sum(id) FROM (SELECT id FROM bill ORDER BY due, amount / 50 FETCH FIRST 50 ROWS WITH TIES) s;
-- => 67|2536
SELECT array(SELECT id FROM bill ORDER BY due, amount, id LIMIT 5 OFFSET 42 FOR UPDATE);
-- => {27,32,69,74,79}
SELECT md5(array(SELECT (id, place) FROM bill LEFT JOIN line ON bill = id ORDER BY due, amount, id, place DESC LIMIT 400)::text);
-- => 45647aced3b651019b2f0de3b42d74dc
SELECT md5(array(SELECT (id, place) FROM bill JOIN line ON bill = id AND place <> payer ORDER BY due, place, id LIMIT 400)::text);
-- => 439fc4508872c0e1ef86e270ba18f642
SELECT array(SELECT (id, amount) FROM event ORDER BY id DESC, amount LIMIT 6);
-- => {"(9000,-10)","(9000,47)","(8999,6)","(8998,66)","(8997,-13)","(8997,25)"}
SELECT array(SELECT id FROM event ORDER BY due, amount, id LIMIT 10 OFFSET 95);
-- => {77,45,82,50,87,55,60,65,70,75}
SELECT array(SELECT id FROM event WHERE amount < -10 OR amount > 99 ORDER BY due, id, amount LIMIT 10);
-- => {3,6,18,21,32,36,39,54,57,69}
SELECT array(SELECT id FROM event WHERE id IN (SELECT 5 * bill FROM line WHERE bill > 900) ORDER BY due, id LIMIT 5);
-- => {4530,4545,4560,4575,4590}
SELECT array(SELECT id FROM guarded WHERE 100 / amount > 30 ORDER BY due, id LIMIT 5);
-- => {5,37,0,69,106}
SELECT array(SELECT due FROM (SELECT DISTINCT due FROM event) s ORDER BY due LIMIT 5);
-- => {0,1,2,3,4}
SELECT array(SELECT due FROM bill UNION SELECT due FROM refund ORDER BY 1 LIMIT 5);
-- => {0,1,2,3,4}
SELECT array(SELECT count(*) OVER () FROM event ORDER BY due LIMIT 2);
-- => {12001,12001}
SELECT array(SELECT e.id FROM event e JOIN line ON bill = e.id AND place = 1 AND bill > 500 ORDER BY due, e.id LIMIT 3);
-- => {501,507,510}
SELECT count(*) FROM (SELECT FROM event ORDER BY due FETCH FIRST 2 ROWS WITH TIES) s;
-- => 63
SELECT n, array(SELECT id FROM event WHERE due >= n ORDER BY due, id LIMIT n) FROM generate_series(1, 3) n;
-- => 1|{0}
-- => 2|{90,91}
-- => 3|{180,183,186}
SELECT array(SELECT id FROM (SELECT * FROM event ORDER BY due, id LIMIT 9) s WHERE id > 4 ORDER BY id DESC LIMIT 30);
-- => {7,6,6,5}
PREPARE page (int, int) AS SELECT count(*), sum(id) FROM (SELECT id FROM event ORDER BY due, id, amount LIMIT $1 OFFSET $2) s;
EXECUTE page(5, 70);
-- => 5|265
EXECUTE page(NULL, 11990);
-- => 11|1914
EXECUTE page(3, NULL);
-- => 3|6
EXECUTE page(0, 0);
-- => 0|NULL
EXECUTE page(-1, 0);
-- => ERROR:  2201W
