# The cluster page tells operators false things

**Found by:** the tester of `page`, in a browser.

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

**Cause:** Read in part: `show()` in `page.js` has its own list of what needs attention, and `ask()` takes any HTTP error for a wrong key.

**Fix:** Open. Derive the headline from one list of conditions, which `baton status` and `/health` share.

**Test:** None yet.
