# What the measuring scripts share. They need psql and pgbench of version 16 or later, from $PG_BIN or the PATH.
# shellcheck shell=bash disable=SC2034 # The variables are for the scripts that source this file.
set -euo pipefail
scripts=$(cd "$(dirname "${BASH_SOURCE[0]}")" && pwd)
baton=${BATON:-$scripts/../target/release/baton}
PATH=${PG_BIN:+$PG_BIN:}$PATH
cores=$(nproc)
scratch=$(mktemp -d)
log=/dev/null
url=
export PGLOADBALANCEHOSTS=random
ulimit -n "$(ulimit -Hn)"

at_exit() { :; }
trap 'at_exit; rm -rf "$scratch"' EXIT

# Prints the script's opening comment.
usage() {
    sed -n '2,/^$/s/^# \?//p' "$0" >&2
    exit 2
}

clamp() { echo $(($1 < 1 ? 1 : $1 > $2 ? $2 : $1)); }

# Runs a client, and leaves what it printed in $output and in the log.
client() {
    local status=0
    output=$("$@" 2>&1) || status=$?
    printf '$ %s\n%s\n' "$*" "$output" >>"$log"
    ((status == 0)) || echo "$1 ended with status $status: $(tail -n 3 <<<"$output")" >&2
    return "$status"
}

# The one group of a pattern, from $output.
figure() { sed -n "s/$1/\1/p" <<<"$output"; }

sql() { psql -XAtq -v ON_ERROR_STOP=1 -F ' ' "$url" "$@"; }

# Both of these set $tps and $longest_ms. Ferrowing also sets $p99_ms, and fails unless the books are correct.
ferrowing() {
    client "$baton" bench --url "$url" "$@" || return
    tps=$(figure '^throughput: \([0-9]*\) .*')
    p99_ms=$(figure '^latency: .* p99 \([0-9.]*\) ms.*')
    longest_ms=$(figure '^latency: .* longest \([0-9]*\).*')
}
run_pgbench() {
    client pgbench -n -M prepared -j "$(clamp $((cores / 2)) 16)" \
        --log --log-prefix "$scratch/waits" "$@" "$url" || return
    tps=$(figure '^tps = \([0-9]*\).*')
    longest_ms=$(awk '$3 > most { most = $3 } END { printf "%d", most / 1000 }' "$scratch"/waits.*)
    rm "$scratch"/waits.*
    [[ $(figure '^number of failed transactions: \([0-9]*\).*') == 0 ]] || {
        echo "pgbench ran no transactions, or some failed" >&2
        return 1
    }
}

# The sum of a column of baton_nodes.
cluster_total() { sql -c "SELECT sum($1) FROM baton_nodes"; }
