# The cluster page hid a filling disk, and blamed the sound node

**Found by.** Tests of the page, in a real browser.

| How it showed | Cause | Fix |
| --- | --- | --- |
| Storage's size was up to 200 times too large, and the page was green until writes failed | It was the span of sparse files, and no replica reported its free room | A replica measures its folder and its disk when asked, in a message of level 3. The page and `baton status` warn from 80%. |
| After two of three nodes were frozen, the history named only the third | A node recorded why it gave up, but not whom it had missed | The reason names the silent members |
| A node that crashed every 2.5 s left the page green most of the time | Only present members counted | The headline names one that has left twice in 30 s |
| A slow statement was not among the five with the most time, and no blocker was shown | | Two more tables |
| Throughput was up to twice the load's | `SELECT baton_next_xact_id()` counted as a commit | It counts only in `pg_stat_database` |
| Each redraw took the selection and the focus, past recoveries shrank as nodes restarted, and a phone showed statements 86 px wide | | Elements are updated in place, and a tab keeps the fullest account of each recovery |

**Test.** `tests/clients/test_page_troubles.py`. The recoveries that shrank have none.

**Still so.** A replica that returns may show as in sync for a second, and the others as catching up. The state that they report also decides `/health`, so it was left alone. An outage of storage leaves nothing in the history of recoveries.
