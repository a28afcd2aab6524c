# One time for the cluster

## The problem

Applications order a locked account's entries by `clock_timestamp()`, and an outbox's reader goes by the least `xact_start`. Both hold on one PostgreSQL. With a node 50 ms behind, [half of 200 deposits were lost](bugs/later-payment-gets-an-earlier-time.md) from a running balance.

The floor for a reading is no message at all, and nodes can then agree no better than the asymmetry of a round trip. So agreement can't give an order, and the order has to travel with the data.

## Options

Only the last was built. The others were set aside by reasoning, and have no numbers.

| Option | Why not |
| --- | --- |
| A hybrid logical clock over the nodes' own clocks | One node that is a year ahead puts the whole cluster there, for good. |
| Ticks that are microseconds, as in TiDB | Restarts and restores would come free, and no message would change. But a tick can never go back, so one wild mirror beside a dead one would spoil the database for ever. An idle mirror's first tick would also wait for its ceiling to be saved. And a write by key takes no tick before it reads the clock. |
| A tick for each `now()` | A round trip more for each transaction. |
| Waiting out the uncertainty at each commit, as in Spanner | It rests on a bound on clocks, and lengthens each hot row's turn. |
| A time in each row's stamp | It misses deleted rows and advisory locks, and changes the format of rows. |
| **Follow the mirrors, and carry the latest time on whatever can show a commit** | |

## Decisions within it

- **The highest that a majority has reached,** with no vote for the node's own clock. A node and a mirror often share a machine, so they would be wild together. With two answers this takes the lower, and being behind is the error that heals.
- **Half speed, and not a standstill.** A clock that stands for an hour stops every scheduler that goes by it. A first idea was to lower the offset by a step at each measurement. That never converges: nodes take their steps at different moments, and each is raised again by the next message from one that has yet to.
- **The machine's own clock within the bounds.** On one machine, `now()` then agrees with the client's clock, which applications' tests rely on.
- **A block for each slot, for cold starts.** The mirrors' control record would have needed the time in appends and in backups' manifests too, to be exact. A block is in every backup and archive already.
- **An hour's limit on a setback at a cold start.** Without one, a storage server that once ran with the wrong year would leave `now()` there, with no way out.
- **A moved session waits, and isn't believed.** Its state comes from the proxy, and whoever can log in can play one.

## Measured

[The internals page](../docs/internals/time.md#how-far-nodes-differ) has how far nodes differ. On the same two set-ups, 1,500 inserts of `now()` that took the three nodes in turn were all in order.

With real processes, storage and one node were then started with their clocks ten minutes behind: first on the same folder, and then on a restored backup. The first `now()` was 30 and 29 ms after the last commit's.
The cost in processor time was not measured.

The new messages redrew every simulated run. That exposed [a bug in errands](bugs/errand-gives-a-parses-error-late.md), and [two tests that had passed by luck](changed-tests.md#changed-with-the-clusters-time).
