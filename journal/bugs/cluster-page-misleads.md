# The cluster page told operators false things

**Found by:** testing, in a browser.

**Cases:** None has a script.

**How it showed:**

| When | The page |
| --- | --- |
| A block server is catching up | Is green. |
| A node is out, and the others have restarted since | Is green, and has no row for it. |
| Two nodes of three freeze | Shows the third as the one that was out. |
| `SET app.tenant TO acme` | Shows the value among the statements. |
| Statements take 1.1 s | Gives 1.5 s as their median, and 2.1 s as the p99. |
| `baton bench` runs | Counts `baton_next_xact_id()` as a commit. |
| Another table becomes the busiest | Ranks tables by their lifetime totals. |
| A second database has a hot row | Shows none. |
| Two replicas of three freeze | Calls the block servers unreachable. |
| A reverse proxy answers 502 | Says that the key is wrong. |
| A replica has come back | Stays red for ten minutes. |

**Cause:** The headline left the block servers' states out. Only a process that had seen a node go knew that it was out. The history was made of views alone, and a node that loses its majority makes none. Percentiles took a bucket's times to fill the bucket. `ask()` took any HTTP error for a wrong key.

**Fix:**

- The headline names block servers that are behind or full, and says so when the replicas can't tell their state.
- A new process counts the members of the view that it finds, and each new life asks the members who is out. A dismissal holds in all tabs. A restart of all nodes at once still forgets those that were out before it.
- A node reports when and why it gave a life up. The history names that, and times the outage from there. The report keeps its form, and a second message carries the news.
- That message also has each bucket's sum, so percentiles are taken around its mean.
- Tables are ranked by their use in the last seconds.
- Only 403 means a wrong key.
- The headings say that lone queries count, and which database is covered. The manual says that a restarted replica is named for ten minutes, which is meant: one that crashes again and again would else go unseen.
- The setting's value had gone with the fix of the logs.

**Test:** `tests/clients/test_page_troubles.py`, in a browser. A frozen majority stands for a partition there, and a block server's `catching up` is put into a real answer.

**Cost:** One addition for each commit.

The page was also watched in Chromium at 0d6ba606, once, while a packet filter cut one node of three off from its peers, from storage, and from both. Both sides' pages were red during each cut and green after it. The majority's named that node as out, while its own called what it couldn't reach silent or not in sync.
