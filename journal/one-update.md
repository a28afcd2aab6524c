# One sequence for every update

## The problem

An update had three forms: by a scan, by key, and as an addition. Each computed the new row in its own way, and the upsert had a fourth copy.
An addition went round the writer, and so round whatever was added there. That had once [stored a row outside its partition](bugs/addition-leaves-its-partition.md).
The change feed needs one place that sees every write.

A tail is safe only if each way in which an update can read is noticed. Nine methods said "call this" before or after something, and nothing checked that anybody did.

## The decision

Every update finds its row, decides, applies and finishes. [The internals](../docs/internals/queries.md#writes) have the table.

- `Decision` is the one place that computes a new row. The scan, the key, the upsert, an addition's looks and the test for a bare tag all ask it.
- `Writer::finish` ends every write, an addition too. It is told which kind it was, so a new duty there must say what it does without the row's versions.
- A table lists its `Feature`s, and `stays_in_its_row` has an arm for each that it can serve. The enum is open, so the last arm must exist, and it refuses. Before, a new field of a table only stopped the build until somebody wrote `_` beside it.
- An update by key holds a `ByKey`. Only that makes an offer, or gives leave to wait for another adder. It is used up by taking the lock, or by saying that there is no row. Each of these returns `NeedsLocks` where the tail must be run again.
- A tail's rows are arguments of `set_course` and `begin_tail`, so there is no order of calls to keep.
- Every execution of a statement that may read leaves the tail by itself. The session no longer has to remember that.

## What was turned down

| Option | Why not |
| --- | --- |
| A variant of the transactions' `Error` for `NeedsLocks` | That type is sent between nodes, and this outcome never is. |
| A cause of its own in `SqlError` | A session runs a tail again after a deadlock or another conflict too, so it would have no use for the difference. |
| Refusing additions to any table with a trigger or a policy, in the list of features | Today they count only if the statement fires them or is bound by them. That would have changed which updates wait. |
| One loop for the scan and the key | The scan re-checks a changed row through its plan, and the key with the leaf pinned. Only the decision is common. |

## Cost

The aim was less code, and that was missed. Two files and three types take more lines than the copies that went: about 120 more, with comments and imports.
No behaviour was meant to change, and speed was not measured.
