-- Every key here starts with the same bytes, whose lengths lie around the most that a tree holds.
CREATE VIEW noise AS SELECT string_agg(md5(g::text), '' ORDER BY g) AS text FROM generate_series(1, 400) g;
CREATE TABLE t (k text PRIMARY KEY, u text UNIQUE, same text, n int, small int);
CREATE INDEX ON t (same DESC) INCLUDE (n);
CREATE INDEX ON t (small);
INSERT INTO t SELECT left(text, 1615 + g) || chr(122 - g), left(text, 2600) || (g * 7 % 20), left(text, 2000) || g % 2, g, g % 3
FROM noise, generate_series(1, 20) g;
-- => INSERT 0 20
INSERT INTO t SELECT left(text, 2680) || g * 37 % 100, NULL, NULL, 100 + g, 7 FROM noise, generate_series(1, 40) g;
-- => INSERT 0 40
INSERT INTO t VALUES ('', '', '', -1, 7), ('z', 'z', 'z', -2, 7);
-- => INSERT 0 2

-- Scans give the order of whole keys.
SELECT array_agg(n) FROM (SELECT n FROM t ORDER BY k) x;
-- => {-1,130,103,122,114,133,106,125,117,119,136,109,128,101,120,139,112,131,104,123,115,134,107,138,126,118,137,111,110,129,102,121,140,113,132,105,124,116,135,108,127,20,19,18,17,16,15,14,13,12,11,10,9,8,7,6,5,4,3,2,1,-2}
SELECT array_agg(n) FROM (SELECT n FROM t ORDER BY k DESC LIMIT 30) x;
-- => {-2,1,2,3,4,5,6,7,8,9,10,11,12,13,14,15,16,17,18,19,20,127,108,135,116,124,105,132,113,140}
SELECT array_agg(n) FROM (SELECT n FROM t WHERE u > '' ORDER BY u LIMIT 30) x;
-- => {20,3,10,13,16,19,2,5,8,11,14,17,6,9,12,15,18,1,4,7,-2}
SELECT array_agg(n) FROM (SELECT n FROM t WHERE u > '' ORDER BY u DESC LIMIT 30) x;
-- => {-2,7,4,1,18,15,12,9,6,17,14,11,8,5,2,19,16,13,10,3,20}
SELECT array_agg(n) FROM (SELECT n FROM t WHERE small = 7 ORDER BY k LIMIT 50) x;
-- => {-1,130,103,122,114,133,106,125,117,119,136,109,128,101,120,139,112,131,104,123,115,134,107,138,126,118,137,111,110,129,102,121,140,113,132,105,124,116,135,108,127,-2}
SELECT array_agg(n) FROM (SELECT n FROM t WHERE same = (SELECT left(text, 2000) || 1 FROM noise) ORDER BY k LIMIT 50) x;
-- => {19,17,15,13,11,9,7,5,3,1}

-- Bounds hold to the last byte.
SELECT n FROM t WHERE k = (SELECT left(text, 2680) || 37 FROM noise);
-- => 101
SELECT n FROM t WHERE k = (SELECT left(text, 2680) || 38 FROM noise);
SELECT n FROM t WHERE u = (SELECT left(text, 2600) || 1 FROM noise);
-- => 3
SELECT n FROM t WHERE u > (SELECT left(text, 2600) || 1 FROM noise) AND u <= (SELECT left(text, 2600) || 12 FROM noise) ORDER BY u;
-- => 10
-- => 13
-- => 16
SELECT a.n, (SELECT count(*) FROM t WHERE k < a.k), (SELECT count(*) FROM t WHERE k >= a.k) FROM t a WHERE n BETWEEN 3 AND 11 OR n > 137 ORDER BY 1;
-- => 3|58|4
-- => 4|57|5
-- => 5|56|6
-- => 6|55|7
-- => 7|54|8
-- => 8|53|9
-- => 9|52|10
-- => 10|51|11
-- => 11|50|12
-- => 138|23|39
-- => 139|15|47
-- => 140|32|30

-- Duplicates are found, and near misses are not taken for them.
INSERT INTO t (k) SELECT k FROM t WHERE n = 101;
-- => ERROR:  23505
INSERT INTO t (k, u) SELECT 'new', u FROM t WHERE n = 3;
-- => ERROR:  23505
INSERT INTO t (k, u) SELECT 'new', u FROM t WHERE n = 3 ON CONFLICT (u) DO UPDATE SET small = 9 RETURNING n, small;
-- => 3|9
-- => INSERT 0 1
INSERT INTO t (k) SELECT k FROM t WHERE n = 102 ON CONFLICT (k) DO UPDATE SET small = 9 RETURNING n, small;
-- => 102|9
-- => INSERT 0 1
CREATE UNIQUE INDEX ON t (same);
-- => ERROR:  23505

-- Rows move, and take their entries and their children along.
CREATE TABLE child (k text REFERENCES t ON UPDATE CASCADE ON DELETE CASCADE, u text REFERENCES t (u));
INSERT INTO child SELECT k, u FROM t WHERE n IN (15, 105, 106);
-- => INSERT 0 3
INSERT INTO child (u) SELECT u || 'x' FROM t WHERE n = 15;
-- => ERROR:  23503
UPDATE t SET k = k || '!' WHERE n IN (15, 105);
-- => UPDATE 2
DELETE FROM t WHERE n IN (16, 106);
-- => DELETE 2
SELECT n, length(k) FROM child JOIN t USING (k) ORDER BY 1;
-- => 15|1632
-- => 105|2683
SELECT count(*) FROM t WHERE small = 7;
-- => 40

-- An index that is built later has the entries that writers expect.
CREATE INDEX ON t ((n % 2));
CREATE INDEX CONCURRENTLY ON t (upper(u));
UPDATE t SET n = n + 1 WHERE n > 130;
-- => UPDATE 10
SELECT array_agg(n) FROM (SELECT n FROM t WHERE n % 2 = 0 ORDER BY k LIMIT 50) x;
-- => {130,122,114,134,128,120,140,112,132,104,126,118,138,110,102,124,116,136,108,20,18,14,12,10,8,6,4,2,-2}
SELECT n FROM t WHERE upper(u) = (SELECT upper(left(text, 2600)) || 1 FROM noise);
-- => 3
ALTER TABLE t ALTER small TYPE numeric;
SELECT array_agg(n) FROM (SELECT n FROM t WHERE small = 1 ORDER BY k DESC LIMIT 50) x;
-- => {1,4,7,10,13,19}

-- A key past the limit is refused.
INSERT INTO t (k) SELECT text FROM noise;
-- => ERROR:  54000
INSERT INTO t (k, u) SELECT 'huge', text FROM noise;
-- => ERROR:  54000
UPDATE t SET k = text FROM noise WHERE n = 1;
-- => ERROR:  54000
CREATE TABLE huge AS TABLE noise;
-- => SELECT 1
CREATE INDEX ON huge (text);
-- => ERROR:  54000
ALTER TABLE huge ADD PRIMARY KEY (text);
-- => ERROR:  54000
