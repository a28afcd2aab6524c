-- A grant that is accepted takes effect.
create role watcher;
grant select on all tables in schema pg_catalog to watcher;
set role watcher;
select count(*) > 0 from pg_authid;
