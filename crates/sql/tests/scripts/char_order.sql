-- A "char" is ordered by its byte, though one above 127 is written as an escape.
CREATE TABLE c (k "char" PRIMARY KEY, other "char", list "char"[]);
CREATE INDEX ON c (other DESC);
CREATE INDEX ON c (list);
INSERT INTO c SELECT k, k, ARRAY[k] FROM unnest('{"\\377",a,"\\200",A,"\\",~,""}'::"char"[]) k;
-- => INSERT 0 7
INSERT INTO c VALUES ('b', NULL, ARRAY[NULL::"char"]);
-- => INSERT 0 1
SELECT '\200'::"char" > 'a'::"char", '\200'::"char"::text > 'a', '\377'::"char" <= '\200';
-- => t|f|f
SELECT k FROM c ORDER BY k;
-- =>
-- => A
-- => \
-- => a
-- => b
-- => ~
-- => \200
-- => \377
SELECT other FROM c ORDER BY other DESC LIMIT 3;
-- => NULL
-- => \377
-- => \200
SELECT list FROM c ORDER BY list DESC LIMIT 3;
-- => {NULL}
-- => {"\\377"}
-- => {"\\200"}
SELECT k FROM c ORDER BY k::text LIMIT 5;
-- =>
-- => A
-- => \
-- => \200
-- => \377
SELECT array_agg(k ORDER BY k) FROM c WHERE k > 'a';
-- => {b,~,"\\200","\\377"}
SELECT array_agg(k ORDER BY k DESC) FROM c WHERE other BETWEEN 'A' AND '\200';
-- => {"\\200",~,a,"\\",A}
SELECT count(*) FROM c WHERE list < '{a}';
-- => 3
SELECT count(*) FROM c WHERE (k, 1) >= ('~', 1);
-- => 3
SELECT count(*) FROM c WHERE k > ALL ('{a,~}');
-- => 2
SELECT count(*) FROM c WHERE k < ANY (SELECT other FROM c WHERE other = '\200');
-- => 6
SELECT other FROM c WHERE k IN ('\200', 'a') ORDER BY 1;
-- => a
-- => \200
SELECT greatest('a', k), least(list, '{a}'), greatest('a', k)::text FROM c WHERE k = '\200';
-- => \200|{a}|\200
SELECT min(list), max(list) FROM c WHERE other IS NOT NULL AND k <> '';
-- => {A}|{"\\377"}
SELECT min(list), max(list) FROM (SELECT list FROM c WHERE list <> ARRAY[NULL::"char"]) s;
-- => {""}|{"\\377"}
SELECT width_bucket('\200'::"char", '{A,a,"\\377"}'::"char"[]);
-- => 2
SELECT percentile_disc(1) WITHIN GROUP (ORDER BY k), array_agg(DISTINCT k ORDER BY k) FROM c;
-- => \377|{"",A,"\\",a,b,~,"\\200","\\377"}
SELECT k, rank() OVER (ORDER BY k) FROM c GROUP BY k ORDER BY 2 DESC LIMIT 2;
-- => \377|8
-- => \200|7
SELECT rank() OVER (ORDER BY k RANGE 1 PRECEDING) FROM c;
-- => ERROR:  0A000
SELECT DISTINCT ON (k) k FROM c ORDER BY k DESC LIMIT 1;
-- => \377
SELECT k FROM c UNION SELECT other FROM c ORDER BY 1 DESC NULLS LAST FETCH FIRST 1 ROW WITH TIES;
-- => \377
SELECT k FROM c ORDER BY c DESC LIMIT 1;
-- => \377
SELECT k FROM c ORDER BY ROW(ROW(list)) DESC LIMIT 2;
-- => b
-- => \377
SELECT count(*) FROM c a, c b WHERE a.k = '\200' AND a > b;
-- => 6
SELECT count(*) FROM c a, c b WHERE a.k = '\200' AND ARRAY[a] > ARRAY[b];
-- => 6
DELETE FROM c WHERE k = 'b';
-- => DELETE 1
SELECT max(list) FROM c;
-- => {"\\377"}

-- A partial index holds the rows that its predicate says.
CREATE TABLE p (k "char", n int);
CREATE UNIQUE INDEX ON p (n) WHERE k > 'a';
INSERT INTO p VALUES ('\200', 1), ('A', 1), ('A', 1);
-- => INSERT 0 3
INSERT INTO p VALUES ('b', 1);
-- => ERROR:  23505
INSERT INTO p VALUES ('b', 1) ON CONFLICT (n) WHERE k > 'a' DO NOTHING;
-- => INSERT 0 0
SELECT k FROM p WHERE n = 1 AND k > 'a';
-- => \200
