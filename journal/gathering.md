# Gathering sessions on one node

**It is unfinished.** See [what is left](#what-is-left).

## Problem

Five realistic applications made a quarter to a half as much on three nodes behind the proxy as on one. A session moved only if it was sent statement by statement and met a lock, so waits for blocks, questions, sequences and errands never counted. The roofline is one node behind the proxy.

## Design

The oldest member collects one report from each every 100 ms, and a planner without I/O gives each its advice (`crates/sql/src/engine/placement/`). Sessions pass that on in their notes, as a proxy of 0.8.0 expects them.

- If 15% of all waits are for other nodes, every active session goes to one node. They are let go when its processor, cache or link is nearly full.
- Each such change is a trial, since a full node may still beat three that trade blocks. One that serves worse is undone, and the next waits twice as long.
- While they are spread, those that queue for rows meet as before, and a slow node sheds some of the rest.
- `baton proxy --spread-sessions` ignores all advice.

| Option, none of them built | Why not |
| --- | --- |
| Add nodes one at a time | Two nodes already trade half of their blocks, so a search could stop at one where all would be best. |
| Spread whenever the node is full | Clients that never pause fill any node, and three of the five applications were still faster on one. |
| Each node decides alone | A trial needs one memory, and one clock for its start and end. |

## Counts

`workloads/run --threads 2 --targets proxy --details --seconds 8`, once each, on four cores of a crowded machine. The new program was a debug build and 0.8.0 a release build, so **the rates don't compare**. The data was right in all runs.

| Blocks sent for each transaction | `ledger` | `checkout` | `parcels` | `wholesale` | `api` |
| --- | --- | --- | --- | --- | --- |
| 0.8.0 | 4.87 | 13.29 | 4.42 | 3.36 | 0.90 |
| Gathered | 0.05 | 0.73 | 0.33 | 0.81 | 0.02 |

## What is left

- No rate has been measured, nor the pause after the host's death, Ferrowing, or a step from idle on sixteen nodes. The planner's thresholds are guesses.
- A load that has grown light stays gathered, so a node that joins gets no sessions. `sessions_that_queue_for_a_row_meet_on_one_node_and_part_when_it_cools` and `sessions_that_always_hold_an_id_move_to_a_new_node_and_off_a_leaving_one` fail. The first needs a light load to be let go. The second keeps its load, and needs a decision on what a new node is owed.
- Four tests of errands in `proxied/hot_rows.rs` find no session that sends one, since their clients now gather. They need a proxy that spreads.
- The successor is not kept warm, the planner of homes reads a report of its own, and neither the simulator's workloads nor the manual cover this.
