-- A rename breaks no definition: not a check that calls its column as a function, nor a body that names a constraint.
create table t (x int constraint k unique, check (x(t) > 0));
alter table t rename x to y;
insert into t values (1) returning y;
create table u (id int constraint first_name unique);
create function put(n int) returns int language sql begin atomic insert into u values (n) on conflict on constraint first_name do nothing returning id; end;
alter table u rename constraint first_name to second_name;
select put(1);
