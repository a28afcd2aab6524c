#!/usr/bin/env bash
# Starts PostgreSQL and a three-node cluster whose processes may use 4 GiB each, and runs
# `baton-compare` on them.
#
# Usage: tests/compare.sh [COMMAND [ARGUMENTS]]
#
# With no command it runs CI's fixed share of each check. POSTGRES_BIN is the folder of PostgreSQL's
# programs, and PORT the first of the ports to use.
set -euo pipefail
root=$(cd "$(dirname "$0")/.." && pwd)
postgres_bin=${POSTGRES_BIN:-/usr/lib/postgresql/15/bin}
port=${PORT:-6432}
dir=$(mktemp -d)

# PostgreSQL refuses to run as root.
postgres() {
    local as=()
    ((EUID != 0)) || as=(runuser -u postgres --)
    (cd "$dir" && "${as[@]}" "$postgres_bin/$1" -D "$dir/postgres" "${@:2}" >/dev/null)
}
stop() {
    postgres pg_ctl stop -m immediate || true
    [[ -z ${cluster:-} ]] || { kill "$cluster" && wait "$cluster"; } || true
    rm -rf "$dir"
}
trap stop EXIT

compare() {
    local servers=(--baton "$url")
    [[ $1 == fuzz || $1 == greed || $1 == scale ]] || servers+=(--postgres "host=127.0.0.1 port=$port user=postgres")
    "$root/target/release/baton-compare" "$@" "${servers[@]}"
}

cargo build --release --manifest-path "$root/Cargo.toml" --package batondb --package baton-compare
((EUID != 0)) || chown postgres "$dir"
postgres initdb --locale=C --lc-ctype=C.UTF-8 --encoding=UTF8 --auth=trust --username=postgres --no-sync
fsync=$([[ ${1:-} == timing ]] && echo on || echo off)
postgres pg_ctl start -l "$dir/postgres.log" \
    -o "-k $dir -p $port -c jit=off -c fsync=$fsync -c shared_buffers=512MB -c timezone=UTC"
exec {output}< <(
    ulimit -d $((4 << 20))
    export BATON_SPILL_LIMIT=1GiB
    exec "$root/target/release/baton" up --dir "$dir/baton" --port $((port + 1)) --threads 2 --cache 512MiB
)
cluster=$!
url=$(grep -m 1 '^ready:' <&"$output" | grep -o 'postgresql://[^ ]*')

if (($#)); then
    compare "$@"
else
    compare answers --statements 20000
    compare calls --each 10
    compare positions --nested 2000
    compare migrations --count 100
    compare code --count 100
    compare cascades --count 40
    compare tenants --count 60
    compare rights --count 100
    compare dumps --count 5 --pg-dump "$postgres_bin/pg_dump"
    compare races --count 400
    compare subqueries --count 6000
    compare fuzz --statements 10000 "$root"/crates/sql/tests/scripts/*.sql
    compare greed --sessions 8 --timeout 500
    compare scale --one-in 20
fi
