#!/usr/bin/env bash
# Starts PostgreSQL 15 and a three-node cluster, compares their answers to generated statements,
# and then fuzzes the cluster. Arguments go to `baton-compare answers`.
set -euo pipefail
cd "$(dirname "$0")/.."
postgres_bin=${POSTGRES_BIN:-/usr/lib/postgresql/15/bin}
port=${PORT:-15433}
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

cargo build --release -p batondb -p baton-compare
((EUID != 0)) || chown postgres "$dir"
postgres initdb --locale=C --encoding=UTF8 --auth=trust --username=postgres --no-sync
postgres pg_ctl start -l "$dir/postgres.log" -o "-k $dir -c listen_addresses= -c jit=off -c fsync=off"
exec {output}< <(exec target/release/baton up --dir "$dir/baton" --port "$port")
cluster=$!
url=$(grep -m 1 '^ready:' <&"$output" | grep -o 'postgresql://[^ ]*')

target/release/baton-compare answers --baton "$url" --postgres "host=$dir user=postgres" "$@"
target/release/baton-compare fuzz --baton "$url" --statements 30000 crates/sql/tests/scripts/*.sql
