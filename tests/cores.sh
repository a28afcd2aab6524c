# Keeps cores apart for the tests of real processes, which judge times and evict nodes that are silent.
# shellcheck shell=bash

# The cores that this process may use, one on each line.
cores() { taskset --cpu-list --pid $$ | sed 's/.*: //; s/,/\n/g' | awk -F- '{ for (i = $1; i <= $NF; i++) print i }'; }

# A small machine has none to spare.
has_quiet_cores() { (($(nproc) >= 24)); }

on_quiet_cores() { taskset --cpu-list "$(cores | tail -n 10 | paste -sd,)" "$@"; }

on_busy_cores() {
    if has_quiet_cores; then
        taskset --cpu-list "$(cores | head -n -10 | paste -sd,)" "$@"
    else
        "$@"
    fi
}
