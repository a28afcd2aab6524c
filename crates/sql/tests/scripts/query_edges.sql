CREATE TABLE t (k int PRIMARY KEY, v int);
INSERT INTO t VALUES (1, 30), (2, 10), (3, 20);
-- => INSERT 0 3

-- An index orders the outer rows, but not the rows that each is joined to.
SELECT a.k, b.v FROM t a JOIN t b ON b.k < 4 WHERE a.k = 1 ORDER BY b.v;
-- => 1|10
-- => 1|20
-- => 1|30
SELECT a.k, b.v FROM t a LEFT JOIN t b ON b.k BETWEEN a.k AND 3 ORDER BY a.k, b.v LIMIT 4;
-- => 1|10
-- => 1|20
-- => 1|30
-- => 2|10

-- BETWEEN SYMMETRIC, also as a view stores it.
CREATE VIEW either_way AS SELECT k FROM t WHERE v BETWEEN SYMMETRIC (10) + 15 AND 10;
SELECT * FROM either_way ORDER BY k;
-- => 2
-- => 3
SELECT 2 NOT BETWEEN SYMMETRIC CASE WHEN true AND true THEN 3 END AND 1, 2 BETWEEN SYMMETRIC NULL AND 1;
-- => f|NULL
SELECT 2 BETWEEN SYMMETRIC (SELECT max(k) FROM t) AND 1;
-- => t
