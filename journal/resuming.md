# Resuming a session on another node

## Problem

A proxy can keep a client's socket through a node's death, but only a node knows what the client may be told next. The dead node can't be asked, so all
that its successor needs must be at the proxy or in the log beforehand. Direct connections must pay nothing, and a proxied payment should cost its node under a tenth more.

The floor is no further system call, round trip or flush: some 50 bytes in a write that is made anyway, and one small edit in a log record that is flushed anyway.

## Decisions

These were judged by reasoning, and only the chosen ones were built.

| Question | Set aside | Chosen |
| --- | --- | --- |
| Who applies the table of outcomes | The proxy. It would need a second copy of the reply machine. | The new node. The proxy keeps bytes that it can't read. |
| When a note is sent | Before each `ReadyForQuery`. A client that has had `Parse` answered by a `Flush` would then have seen replies that no note covers. | At the end of every flush. |
| What is echoed | The ID. Two pipelined exchanges can share one, and the second's receipt would follow a note that the proxy never got. | A number that stands for the note and its ID. |
| Freeing a receipt | An echo after 50 ms, which costs a timer and a write. | The session keeps its places, and its next commit overwrites one. |
| What a receipt ends with | The exchange's `ReadyForQuery`, which would have to be foreseen. | The commit's own tag. The new node serves the rest. |
| Prepared statements | Planned as the session arrives, which takes table locks amid a stampede. | Dormant until their first use. |
| Finding an echo behind a pipeline | Reading ahead up to a cap. Each transaction would read a socket's worth, and so reach any cap. | A window of 2 MiB. |
| State from the proxy | Sealed. An old seal would bring back old rights. | Set again, under the role's present rights. |

## Cost

One node with one worker ran pipelined payments from 256 clients, on 100,000 uniform accounts, flat out. The machine was shared, and its rates varied twofold, so they say nothing.
These are `perf` samples of the node over 3 s, scaled so that the executor's share is equal, as a percentage of all the direct run's samples. Each column is one pair of runs.

| Direct, proxied | Receipt as an ordinary row (3a99cc6a) | Written in place (b9e908ae) |
| --- | --- | --- |
| Trees, transactions and cache | 34.3, 40.3 | 33.7, 35.4 |
| Notes and encoding | 0.4, 3.4 | 0.2, 2.5 |
| Copying and allocating | 10.4, 12.8 | 10.3, 10.2 |
| The rest of the program | 34.6, 37.9 | 32.8, 33.1 |
| **Added, outside the kernel** | **15** | **4** |
| Kernel | 20.3, 22.9 | 22.9, 17.5 |

An ordinary row takes an intent, a version, a stamp and a pruning. A receipt needs none of them, since its ID's commit record decides and lies later in the same log. That is
the first row's gain. The second row's comes from a flag in place of comparing and copying each session's drawn values.

**Writing no receipt for the usual payment** was designed and set aside. The proxy would keep the last reply to each shape of pipeline, and a commit with the same reply would write nothing.
But the usual payment draws its ledger ID, which changes `currval`, so it would write one anyway. A missing receipt would also have two meanings. The most to gain is the 2% that is left in the first row.

## A fault that this introduced

A session's errands first shared one place at each home. An errand's receipt stands in for its ID's commit record until the origin's log is durable, and the next errand could
replace it sooner. If the origin then died, an acknowledged ID read as aborted. Errands now take turns at two places, and wait if both are needed.
`an_errands_receipt_stays_until_its_origin_has_recorded_its_id` fails without that.

## Not built

Replaying an open transaction, and a process ID that follows its session.
