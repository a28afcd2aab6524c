# A hot row crawled between nodes

**Found by.** An earlier audit, and testing.

**Cases.** `histories/k4-hot-row-crawls-between-nodes`

**How it showed.** Eight clients on eight nodes, offered 45 payments a second between two accounts with syncs of 10 ms, made 26. Waits
reached 17 s.

**Cause.** A payment took three flushes, one after another. Its leaf left for the next waiter, behind a flush. That waiter logged a claim,
which took another. Only the third was the commit's.

**Fix.** The master's queue for the leaf serves as the queue for the row, which needs no log.

- A transaction keeps the leaf until its commit, if it had a claim or another node has just written the row. That is so if the row's stamp is
  above all that its node had heard of when the write began, so a leaf whose nodes each have rows of their own is not kept.
- A waiter asks for the leaf with the seniority of its first request, and a claim alone no longer lets it take the leaf from the row's holder.
- A newcomer that finds the row free and claimed waits once without a claim, for at most 500 ms. Otherwise the claims never ran out once
  there were some: with the first change alone, the case made 36 a second.

The case now makes all 45, with 1.3 flushes each. The longest wait was 0.44 s.

**Cost.** Such a leaf's other rows, and a reader that is not lent a copy, wait up to 16 ms for the holder to begin its commit. Hot rows that
share a leaf are thus less often held side by side.

**Left open until [lines](../lines.md) ended it.** A holder that takes over 16 ms to reach its commit loses the leaf as before. So does one whose rivals already hold another row,
since they may be keeping a leaf that it needs. In the simulator, with eight clients on eight nodes and syncs of 14 ms, the longest wait in 30 s was:

| Client | Offered a second | Longest wait, s |
| --- | --- | --- |
| Takes 20 ms to send `COMMIT` | 18, 22 and 25 | 0.2, 4.6 and 9.0 |
| First updates a row of its own | 20, 30 and 45 | 0.2, 1.0 and 13.3 |

So a payment costs its client's time and a little over two syncs. One sync is the least that a change of node can cost, where one node needs none.
Two fixes were weighed, and neither was built:

- A longer stay only moves the limit, and the leaf's other rows wait for a client that may be idle.
- A stay that also holds against rivals with rows would make two holders of different rows in the same two leaves wait 16 ms for each other.
  Such stays have no order of age, and a stream of them has starved other nodes before.

**Test.** `crates/sql/tests/sessions/hot_rows.rs`: `a_load_that_one_node_serves_does_not_crawl_on_eight`, which was expected to fail.
`a_load_of_slow_holders_does_not_crawl_on_eight_nodes` and `a_load_whose_waiters_hold_rows_does_not_crawl_on_eight_nodes` were too, until then.
