-- A computed column of a plain view or subquery is computed only where the query uses it. So a guard or a join that keeps
-- a row from it also keeps that row's error away.
create table invoice (id int primary key, total numeric, quantity int, reference text);
insert into invoice values (1, 10, 2, '7'), (2, 10, 0, 'n/a'), (3, 9, 3, '8');
create view price as select id, quantity, round(total / quantity, 2) as unit, reference::int as number from invoice;
select id, case when quantity <> 0 then unit end from price order by id;
select sum(unit) filter (where quantity <> 0) from price;
with p as (select id, quantity, total / quantity as unit from invoice) select id, case when quantity <> 0 then unit > 4 end from p order by id;
-- The same report before and after the tables have statistics. Invoice 2 is never paid.
create table paid (invoice int primary key);
insert into invoice select i, 10, 2, '1' from generate_series(4, 20000) i;
insert into paid select id from invoice where id <> 2;
select sum(unit), sum(number) from paid join price on price.id = paid.invoice;
analyze invoice, paid;
select sum(unit), sum(number) from paid join price on price.id = paid.invoice;
