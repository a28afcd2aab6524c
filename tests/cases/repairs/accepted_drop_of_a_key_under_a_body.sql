-- A BEGIN ATOMIC body that groups by a primary key depends on it.
create table account (id int primary key, balance int);
insert into account values (1, 100);
create function balance() returns int language sql begin atomic select balance from account group by id; end;
alter table account drop constraint account_pkey;
select balance();
