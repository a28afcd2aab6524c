# A backlog kept a hot row crawling

**Found by.** Two tests that failed after an unrelated change of timing. Other seeds showed that they had passed by luck:
`a_load_that_one_node_serves_does_not_crawl_on_eight` failed on 5 of 24, and `a_stream_of_leaders_leaves_turns_to_the_queue_that_they_pass` on 2.

**How it showed.** Eight clients on eight nodes, offered 45 payments a second with syncs of 14 ms, fell to 31 after one slow sync, and never
caught up. Waits reached 13 s. It is what [the first fix](hot-row-crawls-between-nodes.md) had left.

**Cause.** A client with a backlog sends its next payment the moment that its last is answered, while the leaf is still on its node. It found the row
free and claimed by others. A newcomer then waits once without a claim, but only if another node had just written the row, and here its own node had.
So it logged a claim, and the leaf left behind that second flush. Every turn thus took two syncs and renewed one claim, which kept the backlog.

**Fix.** A write that finds the row free and claimed at its first visit waits once without a claim, whoever wrote the row last.

| Who waits without a claim | Seeds that crawled | Longest wait |
| --- | --- | --- |
| One that another node has beaten | 5 of 24 | 13.2 s |
| That one, and any at its first visit | 0 of 36 | 0.98 s |
| Any, once | 0 of 36 | 0.97 s |

The last was set aside, since it would also send back the head of a gate that has waited already. The second test passes on all 36 seeds with either.

**Test.** `crates/sql/tests/sessions/hot_rows.rs`: `a_load_that_one_node_serves_does_not_crawl_on_eight`, which now makes eight runs in place of one.
