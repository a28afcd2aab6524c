-- A computed column of a plain view, subquery or WITH query is computed only where the query uses it.
CREATE TABLE invoice (id int PRIMARY KEY, total int, quantity int, reference text);
INSERT INTO invoice VALUES (1, 10, 2, '7'), (2, 10, 0, 'n/a'), (3, 9, 3, '8');
-- => INSERT 0 3
CREATE VIEW price AS SELECT id, quantity, total / quantity AS unit, reference::int AS number, coalesce(total, 0) AS sure FROM invoice;
CREATE VIEW doubled AS SELECT id, quantity, unit + unit AS unit FROM price;
SELECT id, CASE WHEN quantity <> 0 THEN unit END FROM doubled ORDER BY quantity;
-- => 2|NULL
-- => 1|10
-- => 3|6
SELECT sum(unit) FILTER (WHERE quantity <> 0) FROM price;
-- => 8
SELECT sum(unit) FILTER (WHERE quantity <> 0) OVER (ORDER BY id) FROM price;
-- => 5
-- => 5
-- => 8
WITH p AS (SELECT id, quantity, total / quantity AS unit FROM invoice) SELECT id, CASE WHEN quantity <> 0 THEN unit > 4 END FROM p ORDER BY id;
-- => 1|t
-- => 2|NULL
-- => 3|f
SELECT sum(unit) FROM price;
-- => ERROR:  22012
-- A join keeps a row's error away, whatever its plan.
CREATE TABLE paid (invoice int);
INSERT INTO invoice SELECT i, 10, 2, '1' FROM generate_series(4, 2000) i;
-- => INSERT 0 1997
INSERT INTO paid SELECT id FROM invoice WHERE id <> 2 UNION ALL SELECT 0;
-- => INSERT 0 2000
SELECT sum(unit), sum(number) FROM paid JOIN price ON price.id + 0 = paid.invoice;
-- => 9993|2012
SELECT sum(unit), count(unit), count(sure), count(*) FROM paid LEFT JOIN price ON price.id + 0 = paid.invoice;
-- => 9993|1999|1999|2000
SELECT unit, count(*) FROM paid JOIN price ON price.id + 0 = paid.invoice GROUP BY unit ORDER BY unit;
-- => 3|1
-- => 5|1998
SELECT DISTINCT unit FROM paid JOIN price ON price.id + 0 = paid.invoice ORDER BY unit;
-- => 3
-- => 5
-- An outer join nulls a column, even if that comes from its other side.
SELECT next, one FROM paid LEFT JOIN LATERAL (SELECT paid.invoice + 1 AS next, 0 + 1 AS one FROM price WHERE id = paid.invoice) p ON true WHERE invoice = 0;
-- => NULL|NULL
-- A condition on a long column doesn't take it past a guard within its own view.
CREATE TABLE pack (size int PRIMARY KEY, sold bool);
INSERT INTO pack VALUES (0, false), (2, false), (3, true);
-- => INSERT 0 3
CREATE VIEW gross_by_subquery AS SELECT round((total * 100.0 + id * 2 - 1) / quantity * 1.2, 2) AS gross FROM invoice WHERE quantity = (SELECT max(size) FROM pack);
SELECT gross FROM gross_by_subquery WHERE gross > 1;
-- => 362.00
SELECT more FROM (SELECT gross + 1 AS more FROM gross_by_subquery) g WHERE CASE WHEN more > 1 THEN true END;
-- => 363.00
SELECT gross FROM (SELECT round((total * 100.0 + id * 2 - 1) / quantity * 1.2, 2) AS gross FROM invoice JOIN pack ON size = quantity WHERE sold AND size = 3) g WHERE gross > 1;
-- => 362.00
SELECT id FROM (SELECT id, sold, total / quantity AS unit FROM invoice JOIN pack ON size = quantity) p WHERE CASE WHEN sold THEN unit > 1 END;
-- => 3
-- A guard within a condition spares a column of a view that has a join or a subquery.
CREATE VIEW packed AS SELECT id, quantity, total / quantity AS unit, round((total * 100.0 + id * 2 - 1) / quantity * 1.2, 2) AS gross FROM invoice JOIN pack ON size = quantity WHERE id < (SELECT 4);
SELECT id FROM packed WHERE CASE WHEN quantity <> 0 THEN gross > 400 END;
-- => 1
SELECT id FROM packed WHERE quantity = 0 OR unit > 4 ORDER BY id;
-- => 1
-- => 2
SELECT id, size FROM packed JOIN pack ON CASE WHEN quantity = size AND sold THEN gross > size END;
-- => 3|3
-- So does a guard around or within a subquery or a LATERAL that reads it.
SELECT sum((SELECT unit FROM pack LIMIT 1)) FILTER (WHERE quantity <> 0) FROM packed;
-- => 8
SELECT id, (SELECT (SELECT unit + size) FROM pack WHERE size = quantity AND size > 0) FROM packed ORDER BY id;
-- => 1|7
-- => 2|NULL
-- => 3|6
SELECT id, CASE WHEN quantity <> 0 THEN (SELECT sold FROM pack WHERE size = unit) END FROM packed ORDER BY id;
-- => 1|NULL
-- => 2|NULL
-- => 3|t
SELECT id FROM packed WHERE quantity = 0 OR EXISTS (SELECT FROM pack WHERE size >= unit) ORDER BY id;
-- => 2
-- => 3
SELECT id, more FROM packed, LATERAL (SELECT max(unit + size) AS more FROM pack WHERE size < quantity) m ORDER BY id;
-- => 1|5
-- => 2|NULL
-- => 3|5
SELECT id, n FROM packed, generate_series(5, CASE WHEN quantity <> 0 THEN unit END) n;
-- => 1|5
-- A subquery above a grouping reads the group's value.
SELECT (SELECT unit + 1), sum((SELECT unit)) FROM packed WHERE quantity <> 0 GROUP BY unit ORDER BY 1;
-- => 4|3
-- => 6|5
-- A guard passes two short columns, though together they are long.
CREATE VIEW stacked AS SELECT id, quantity, unit + unit AS unit FROM (SELECT id, quantity, (total + id) / quantity + 1 AS unit FROM invoice WHERE id < (SELECT 4)) v;
SELECT id FROM stacked WHERE CASE WHEN quantity <> 0 THEN unit > 10 END;
-- => 1
SELECT (2, 12) = (SELECT quantity, unit) FROM stacked WHERE CASE WHEN quantity <> 0 THEN unit > 10 END;
-- => t
-- The same goes for statements that lock or change rows.
UPDATE pack SET sold = true FROM stacked WHERE size = quantity AND CASE WHEN quantity <> 0 THEN unit > 10 END RETURNING size, unit;
-- => 2|12
-- => UPDATE 1
SELECT size FROM pack JOIN packed ON size = quantity WHERE quantity = 0 OR gross > 400 ORDER BY size FOR UPDATE OF pack;
-- => 0
-- => 2
DELETE FROM pack USING packed WHERE size = quantity AND CASE WHEN quantity <> 0 THEN gross > 400 END RETURNING size;
-- => 2
-- => DELETE 1
