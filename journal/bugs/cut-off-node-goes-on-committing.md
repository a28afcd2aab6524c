# A node that was cut off went on committing

**Found by:** the comparison of the promises with the manual.

**How it showed:** A node that had lost the other nodes, but not storage, committed for another 0.3 to 0.9 s. The README says that a minority refuses. Nothing was lost, since those commits were durable and visible.

**Cause:** A commit talked only to storage, which refuses a node once it has been evicted. That takes a timeout.

**Fix:** Before a batch of commits is recorded, half of the members must have answered a question that was sent after the batch was taken. The node counts itself, so one or two nodes ask nobody.
It asks those who answered first the last time, and the rest after 2 ms. The questions travel beside the batch's tick. 0.7.0 answers them too.

A lease would cost no messages, but only shortens the time: a node that was cut off just after its last message can't tell that from a quiet moment.

**What no system can do:** For the same reason, a commit that has had its answers can't be stopped by a cut that comes a moment later, and neither can a write that is on its way to storage. Any further check would leave the same gap behind itself.
Reads, sequences and the storing of blocks don't ask, since they commit no transaction. Storage's fence ends those.

**Test:** `crates/transactions/tests/transactions/minority.rs`. The simulator's `Fencing` check allowed a minority 3 s, and now allows it no time.
`a_bystander_commits_at_once_while_another_node_is_silent` had one node of three commit while both others were frozen. It now freezes each of them in turn.

**Cost:** With three or four nodes, each batch of commits sends one question and gets one answer. With sixteen it is seven of each. The batch, and the snapshots in it and behind it, wait for the slowest of those if that takes longer than the tick.
So busy members slow an idle node's commits. With 40 long queries on each of the other two nodes, one worker each, its median update took 20 ms, against 2 ms before. That is one run on a crowded machine. With idle members it showed no difference.
