-- An open cursor keeps only the indexes that it reads from being dropped.
create table entry(id int primary key, amount int);
insert into entry select g, g from generate_series(1, 100) g;
create index by_amount on entry(amount);
begin;
declare walk cursor for select id from entry order by id;
fetch walk;
drop index by_amount;
fetch walk;
commit;
