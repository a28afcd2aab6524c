# A folder from before a growth served alone

**Found by:** testing.

**Cases:** `storage/folder-from-before-growth-serves-alone`

**How it showed:** One mirror came back from a snapshot of the lone server, and booted first. It served without 50 acknowledged commits, took 70 more,
and was never rebuilt.

**Cause:** A folder with one seat needed nobody to vote, even with `--mirrors`.

**Fix:** With `--mirrors`, such a folder serves only once both other addresses have answered (`mirror/growth.rs`). If they hold a set that grew from
it, it is rebuilt. If it has writes of its own, or they hold copies of it, it stays out and says so.

**Test:** `a_folder_from_before_the_growth_waits_for_the_others_and_is_rebuilt` failed without the fix.

**Cost:** While a server grows, it can't start unless both newcomers are running.
