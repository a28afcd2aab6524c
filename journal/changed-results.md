# Rolling past a changed result

**The problem.** Two releases give a value different keys, so a unique index takes it once from each. Release 0.8 admitted that. Release 0.9 changes `to_number`, and how text gets into an array of a domain, and a routine can bring either into an index.

| Option | Why not, or what it costs |
| --- | --- |
| Change the result only at `baton finalize` | Every new node keeps the bug for the whole roll, and a transaction or a plan that spans the moment has both results. 0.8 did this for floats, and needed three guards for that moment. |
| Let only one release add keys to an affected index | Whether an index is affected is a guess from its text, so most of those that stopped would be sound. |
| Have an old node compute each key | It ends with the last old node. |
| **Compute both, and refuse a transaction that met a difference** | The old rule stays in the code, and runs a second time until the checks are done. |

The last was chosen. The index keeps the earlier release's keys throughout, so that release may come back, and only the values that differ wait for `baton finalize`. The mark is the transaction's, not the key's, since a constant may be folded into a plan long before any row is written. A plan carries the mark of its own making, and no other: taking the transaction's would have barred a cached statement for the whole roll.

Two changes have no old rule at hand, since they happen while a statement is bound or a field is assigned. They mark every input that may differ.

The guards no longer name a release. They go by a table of revisions, each of which is pending, due or checked. A database that has risen from level 1 has one due and one pending at once. An index that the first rebuilds with results of the second takes no keys until `baton finalize`.

## Opening a level that a program can't run at

Raising the level in each control record as it is read would be shorter. But a mirror that did so beside two old ones would hold another value for the same decree, and a node could see the level rise and fall. So the rise is a decree of its own, which also fences the members. A greeting to the other mirrors and the last members comes first, but only to spare a running cluster: safety doesn't rest on it.
