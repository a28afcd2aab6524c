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
