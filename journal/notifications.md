# Notifications

**Problem.** River and procrastinate wake their workers by `NOTIFY`. A listener may be on any node, and either node may die at any moment.

**Floor.** The sender's flush, which its commit needs anyway, and one message to the listener's node. What was built adds a tick and the transfer of one leaf for each
node that has notified, so about three more round trips. Those are shared by all of a node's listeners and by all commits since its last read. This is no payment's path, and it was not tuned or timed on a quiet machine.

| Option | Verdict |
| --- | --- |
| Broadcast after the commit | Reasoned only. It meets the floor, but two senders' messages cross, and a sender that dies after its flush loses a committed notification. |
| One queue with a lock, as in PostgreSQL | Reasoned only. Every notifying commit in the cluster would take turns at one block. |
| Read the logs | Reasoned only. They hold byte edits, and their length sets the pause after a crash. |
| A tree for each life, like receipts | Reasoned only. A reader must then find the trees, and somebody must drop them. |
| **One system tree, keyed by life** (f031be76) | Chosen. Rows stay a minute, so a life that notifies often has leaves of its own, and one that seldom does shares a leaf at no real cost. |

## What was less obvious

- **Keys are not in the order of commits.** A transaction can take its number and commit after a later one. Each row names the lowest number that was still open, and the reader goes
  backward to the floor of a row that it has had. So it keeps no state but one timestamp, and the same code serves a listener that has moved.
- **Commit times are forgotten** behind the horizon, and a row may then show a later time than its own. A listener that has moved would get it twice. Rule 21 detects this, if the rows are also read as of the
  listener's old position. Deleting old rows in a transaction would raise the same mark and end listeners for nothing, so they are removed directly, behind a mark of their own. That is also why they are cut into pieces that need no overflow.
  This check has no planted bug and no test that reaches it on purpose.
- **An idle listener's position goes stale** in its proxy, and the trimming would pass it. Its node sends a note each second.
- **`SELECT pg_notify(...)` writes.** It needs a receipt as an errand, so `may_write` knows of it.

The workload `notifications` catches three planted bugs: delivery in the order of keys, skipping an overtaken row, and a notification that outlasts its savepoint. Stories catch three more.
