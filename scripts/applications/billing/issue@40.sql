\set firm random_zipfian(1, 600, 1.01)
\set client random(1, 50)
\set items random(1, 6)
\set price random(100, 9000)
SELECT issue(:firm, :client, :items, :price);
