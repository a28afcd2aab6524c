CREATE TABLE t (k int PRIMARY KEY, v text, d date DEFAULT '2020-02-02', g int GENERATED ALWAYS AS (k + 1) STORED);
COPY t FROM STDIN;
1	plain	2021-01-01
2	tab\t, \\ and "quote"\n	\N
3		\N
4	\N	\N
5	\\N\101\x42\q	\N
\.
-- => COPY 5
COPY t TO STDOUT;
-- => 1	plain	2021-01-01
-- => 2	tab\t, \\ and "quote"\n	\N
-- => 3		\N
-- => 4	\N	\N
-- => 5	\\NABq	\N
COPY t TO STDOUT CSV HEADER;
-- => k,v,d
-- => 1,plain,2021-01-01
-- => 2,"tab	, \ and ""quote""
-- => ",
-- => 3,"",
-- => 4,,
-- => 5,\NABq,
COPY t (v, k) TO STDOUT WITH (FORMAT csv, DELIMITER ';', NULL 'nil', QUOTE '''', ESCAPE '\', FORCE_QUOTE (k));
-- => plain;'1'
-- => 'tab	, \\ and "quote"
-- => ';'2'
-- => ;'3'
-- => nil;'4'
-- => \NABq;'5'
COPY t (k, v) TO STDOUT WITH DELIMITER ',' NULL AS '-';
-- => 1,plain
-- => 2,tab\t\, \\ and "quote"\n
-- => 3,
-- => 4,-
-- => 5,\\NABq
COPY (SELECT k, g FROM t WHERE k < 3 ORDER BY k DESC) TO STDOUT (HEADER);
-- => k	g
-- => 2	3
-- => 1	2
COPY (DELETE FROM t WHERE k = 1 RETURNING d) TO STDOUT (FORMAT csv, FORCE_QUOTE *);
-- => "2021-01-01"
TRUNCATE t;
COPY t (k, v) FROM STDIN WITH (FORMAT csv, HEADER match);
k,v
1,
2,""
3,"a,""b""
c"
 4 , x "y" 
\.
-- => COPY 4
COPY t (k, v) FROM STDIN (FORMAT csv, FORCE_NOT_NULL (v));
5,
\.
-- => COPY 1
COPY t (k, v) FROM STDIN (FORMAT csv, FORCE_NULL (v)) WHERE k > 6;
6,""
7,""
\.
-- => COPY 1
SELECT k, '[' || v || ']', d, g FROM t ORDER BY k;
-- => 1|NULL|2020-02-02|2
-- => 2|[]|2020-02-02|3
-- => 3|[a,"b"
-- => c]|2020-02-02|4
-- => 4|[ x y ]|2020-02-02|5
-- => 5|[]|2020-02-02|6
-- => 7|NULL|2020-02-02|8
COPY t (k, v) FROM STDIN (FORMAT csv, HEADER match);
v,k
\.
-- => ERROR:  22P04
COPY t (k) FROM STDIN;
8
\N
\.
-- => ERROR:  23502
COPY t (k, d) FROM STDIN CSV;
8,2021-02-30
\.
-- => ERROR:  22008
SELECT count(*) FROM t;
-- => 6
COPY t (missing) TO STDOUT;
-- => ERROR:  42703
COPY t (k, k) TO STDOUT;
-- => ERROR:  42701
COPY t (g) TO STDOUT;
-- => ERROR:  42P10
COPY missing TO STDOUT;
-- => ERROR:  42P01
COPY t TO STDOUT (FORMAT xml);
-- => ERROR:  22023
COPY t TO STDOUT (QUOTE '|');
-- => ERROR:  0A000
COPY t TO STDOUT (DELIMITER '||');
-- => ERROR:  0A000
COPY t TO STDOUT (DELIMITER 'n');
-- => ERROR:  22023
COPY t TO STDOUT (FORMAT binary, NULL 'x');
-- => ERROR:  42601
COPY t TO STDOUT (HEADER, HEADER);
-- => ERROR:  42601
COPY t TO STDOUT (COLOUR 'red');
-- => ERROR:  42601
COPY (DELETE FROM t) TO STDOUT;
-- => ERROR:  0A000

-- Text is read by its column's interval fields.
CREATE TABLE terms (grace interval day, lap interval minute to second);
COPY terms FROM STDIN (FORMAT csv, HEADER 'MATCH');
grace,lap
30,1:30
\.
-- => COPY 1
INSERT INTO terms SELECT * FROM json_to_record('{"grace": 30, "lap": "1:30"}') AS x (grace interval day, lap interval minute to second);
-- => INSERT 0 1
SELECT * FROM terms;
-- => 30 days|00:01:30
-- => 30 days|00:01:30
