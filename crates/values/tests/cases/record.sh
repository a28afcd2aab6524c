#!/bin/sh
# Asks a PostgreSQL 15 for the answer to each case in the given files, and rewrites them.
# To add a case, put its expression on a line of its own. The database needs the C locale.
#
#   PGHOST=... PGPORT=... PGUSER=... record.sh *.txt
set -eu

setup=$(cat <<'SQL'
set timezone = 'America/New_York';
create type pg_temp.mood as enum ('sad', 'ok', 'happy');
create temp table cases (line serial, expression text);
create function pg_temp.answer(expression text) returns text language plpgsql as $$
declare
    call text[] := regexp_match(expression, '^"?(\w+)"?\((.*)\)$');
    kind record;
    query text := format('select %s', expression);
    result text;
begin
    select bool_or(prokind = 'a') as aggregates, bool_or(proretset) as has_rows,
           max(pronargs) as arguments
      into kind from pg_proc where proname = call[1];
    if kind.aggregates then
        query := format('select %s(%s) from unnest(%s) t(%2$s)',
            call[1], case when kind.arguments = 1 then 'a' else 'a, b' end, call[2]);
    elsif kind.has_rows then
        query := format('select array(select (%s)::text)', expression);
    end if;
    execute format($q$select pg_typeof(v) || case when num_nulls(v) = 1 then ' NULL'
                   else concat(': ', v, ';') end from (%s offset 0) t(v)$q$, query) into result;
    return replace(replace(result, E'\n', '\n'), E'\r', '\r');
exception when others then
    return 'ERROR ' || sqlstate;
end $$;
SQL
)

for file; do
    sed 's/ => .*//' "$file" | psql -qAt -v ON_ERROR_STOP=1 -c "$setup" \
        -c "copy cases (expression) from stdin (format csv, delimiter E'\\x01', quote E'\\x02')" \
        -c "select expression || ' => ' || pg_temp.answer(expression) from cases order by line" \
        > "$file.new"
    mv "$file.new" "$file"
done
