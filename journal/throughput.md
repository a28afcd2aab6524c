# Throughput with many connections

## The problem

At `7172dc8`, flat-out Ferrowing on 3 nodes with 512 connections began at 44-59k transactions a
second and sank to about 30k: 30.0-35.5k over 9 s, with a p99 of 300-375 ms. On 16 nodes with 2,000
connections it made 8-15k, with waits of over 10 s.

## What was tried

| Change | Result |
| --- | --- |
| Thin LTO | No difference outside the noise. |
| Counting waits for each block | Inserts were queueing for the ledger's inner block. |
| The commit "Step right through blocks that are at hand" | Ended that queue. |
| Gathering a pipeline's leaves in order of heat (a leaf's version), not of block ID | No gain shown on 8 nodes, in one noisy run each (19.6k against 8.3-15.3k). Not committed. |

## Before and after

`scripts/compare-with-postgres --seconds 6 --only baton`, with the two binaries taking turns on one
32-core AMD EPYC virtual machine, clients included. These are the three runs of each, in order, in
thousands of transactions a second. The commits differ by much more than the change above, including
fixes for hot rows, so the gains are not that change's alone.

| Workload | Clients | `7172dc8` | `070f752` | Ratio of medians |
| --- | --- | --- | --- | --- |
| Ferrowing | 64 | 24.8, 25.2, 25.8 | 26.0, 27.4, 26.0 | 1.03 |
| Ferrowing | 512 | 36.2, 30.7, 30.4 | 65.5, 64.8, 72.8 | 2.1 |
| Uniform transfers | 256 | 54.0, 53.3, 51.8 | 60.8, 50.7, 54.3 | 1.02 |
| Hot transfers | 64 | 4.2, 4.0, 3.9 | 13.7, 15.1, 15.4 | 3.8 |
| Select-only | 64 | 92.3, 94.7, 86.2 | 83.3, 93.6, 95.3 | 1.01 |

| Ferrowing with 512 clients | `7172dc8` | `070f752` |
| --- | --- | --- |
| p99, in ms | 244, 347, 377 | 33, 33, 30 |
| Longest wait, in ms | 2,218, 2,454, 2,732 | 231, 229, 178 |
| Slowest and fastest second of all runs | 18.8k, 60.4k | 61.7k, 74.8k |

Only Ferrowing with 512 clients and hot transfers moved by more than a few percent. The 16-node case
was not part of this comparison.

The later steps are in [hot rows](hot-rows.md) and [where a transaction's time goes](processor-time.md).
