# A random stream for each part of a simulation

## Problem

One generator fed the scheduler, the network, the disks, the programs' keys, the faults and the clients. So one more poll gave a seed other faults and another workload, and a failure could not be followed from one commit to the next.

## Decision

The first four have a stream each. A script's choices come from the stream of the future that makes them: `apart` names one, and `forked` gives one for a single draw. The faults, each fault, each rush and each client have their own. Interleavings still move, and so do choices that depend on them.

A stream for each task was set aside, since one more spawn would renumber the others.

## What the redrawn seeds showed

Of 2,289 simulated and unit tests, two failed.

| Test | Why |
| --- | --- |
| storage `a_backup_reads_a_block_that_is_damaged_on_one_server_while_another_is_away` | [A real outage](bugs/damaged-copy-hides-its-version.md), which its three seeds had missed. It is fixed, and the test now tries each order of the servers. |
| sessions `overload::nor_among_clients_whose_foreign_keys_have_locked_the_rows_first` | Not traced. The rate after the hold was 159, against 348 before, and must be over half. It looks like [the open convoy](bugs/convoy-outlasts-its-hold.md), in another shape of payment. The test is unchanged, and fails. |

Two tests still depend on their seeds' luck. `overload::nor_does_it_among_pipelines_that_lock_their_rows` hunts through 30 seeds for its open bug. `last_room::a_delete_that_is_too_large_leaves_room_to_truncate_and_to_delete_less` has missed its planted bug on one earlier commit, for a reason that was not traced.

The simulator's own sweep of 360 seeds has not been run.
