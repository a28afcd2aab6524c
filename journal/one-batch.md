# One batch and one driver

## The problem

A review of 0.8.0 found that pipelines had no type. Routing, prefetching and the waking of moved statements each scanned the raw requests. A parameter was decoded up to three times, and a key was computed up to four times. A guest had a statement loop and a rerun of its own.

The copies had drifted. [A payment committed half of itself](bugs/pipeline-passes-a-row-that-left-its-partition.md), because the rule about a lost row stood in the guest's decline and in neither rerun.

## Options

| Option | Verdict |
| --- | --- |
| The driver runs a whole transaction's statements itself, with no `Bind` or portal, and the request loop serves the rest | Not built. It would be the fastest, but it makes two ways to serve a `Bind`, and both would need every rule about failed blocks, outdated plans and withheld replies. |
| A rerun object that both loops call | Not built. It leaves two loops, which must call it in the right order. |
| The driver owns the loop and the rerun, and a session's step serves that statement's requests as before | Chosen. |
| A forwarded answer is replayed through the ordinary handlers | Not built. Each handler would skip all but its reply, since nothing may wait or fail behind a commit. One function writes those replies, and passes on rows, notices and errors. |
| Typed fields in place of an errand's byte prefixes | Not built. 0.8.0's forms must be read and written too, so it would only add code for now. |

## What changed beside the structure

- A tail begins before its first statement's `Parse`, where it began behind it.
- A batch ends at 64 statements of any kind, where only queries counted.
- Routing again keeps the batch's plans. It still asks the routines' footprints anew.
- A flush asks the transaction whether a tail has made additions, so the link keeps no state for that.

The two known needless `40001`s remain, in [a handed-back errand](bugs/second-run-misses-a-row-it-saw.md) and [a tail that is run again](bugs/rerun-tail-follows-a-later-commit.md). Both come from letting go of rows between two runs, and one rerun lets go as two did.

## What it costs

These are the counts of [`tests/instructions`](counting-instructions.md) for seeds 1 and 2, but in the dev profile, which inlines less and moves futures more. Only their differences mean anything, and those under 1.5% may be chance.

| Thousand instructions for a transaction | One node | Three |
| --- | --- | --- |
| Before | 300.0, 303.9 | 620.0, 622.0 |
| One batch, with values and keys found once | 303.2, 307.1 | 619.7, 621.4 |
| Then a statement is admitted once, requests are lent, and tags are written without `format` | 297.0, 300.8 | Not counted |

We expected the batch to gain by itself, and it did not. It saved a decode and the repeated keys, and lost as much to copies: each new `async fn` layer moves a future as large as the executor's, and the keys were moved in inline vectors. So the requests are now served within the step, the last step serves the `Sync` too, and the keys lie on the heap.

The code did not shrink either. Without comments and imports, the batch added 761 lines and removed 762.

## The second packet

A session holds an exchange's replies if the next has arrived, and its connection sends them at any wait. The wait for a lull, which gathers a busy worker's system calls, was such a wait. So a payment and the request for its next ID took two packets again. No simulated test saw it, since a simulated worker is never busy.

To skip the lull when replies are held would give up what the lull gains for exactly those clients. So the session says that it expects to flush, and the connection keeps the replies until then. pgwire's `packets` test counts them on a real worker.
