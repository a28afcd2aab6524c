# The lock protocol, and how it is rebuilt

**Problem.** When a node dies, blocks are in flight and the master's directory lags behind them. The repair must give no
block two owners, and must not visit the other 30 million locks. openGauss DMS tried this and went back to a full rebuild.

**Decisions.** The first design had the master ask each member for its locks, under a counter that also served to rebuild
single locks. It became simpler in four steps.

| Question | Set aside | Chosen |
| --- | --- | --- |
| Who starts a rebuild? | The master asks. | Members report unasked, as they adopt the view. It saves a hop, and the epoch is just the view's number. |
| A transfer with a dead party | Rebuild its bucket: a node that is silent for 300 ms has a stuck transfer in nearly every bucket. Or give each lock an epoch. | Sharers drop their locks before the block ships, so a transfer has two parties, and the master asks the one that lives. Upgrading a block that several nodes share costs one more round trip. |
| Who replays? | The requester, under its lock, which leaves half-replayed blocks to keep out of later reports. | The master, as one of the block's jobs. It grants only a finished page. |
| Cancelling a request | A cancel message, the source of several DMS bugs. | None. The block arrives and is not used. |

Block-written records were dropped as well. They only shrink the set of blocks to recover, and one batched question to
storage ("which versions do you have?") does that with no log format and no races.

**Who writes a dirty block?** A past image is a true version, so its keeper could store it with no protocol at all. But
every keeper would then write its own. Asking the current holder costs three small messages, and one write frees all.

**Evidence.** `crates/locks/tests/exhaustive` explores the shipped state machines. With `BATON_MODEL_EXTRA=1` at `8ebe68b` it
visited 38 million states and found nothing. To see that it can fail, each planted bug in these crates was switched on in
turn, and it caught 13 of 17. Two of the four needed actions that the model lacked (a sweep by a master that has no copy,
and a joiner that takes no bucket), and those were added. The other two need several users on one node, which only the simulator has.
