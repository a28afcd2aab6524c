# An older folder that was grown at once went unnoticed

**Found by:** tests of the operator's tools.

**Cases:** `older-folder-grows-unnoticed`

**How it showed:** A lone server came back on an older folder with `--mirrors`, while a node that saw more kept running. Once that node was restarted, it
showed 10 of 60 rows. No release had this bug.

**Cause:** Since [a growing server first asks the newcomers](folder-from-before-growth-serves-alone.md), it refused nodes without a look at their witnesses,
and could have a new ID and a second seat before their next try.

**Fix:** It checks their witnesses meanwhile, and gives them half a second before it grows.

**Test:** `an_older_folder_that_is_to_grow_is_stopped_by_a_member_that_saw_more` failed without the fix. A lead, a rollback after a growth that
was put off, is covered by [another fix](machine-from-before-growth-serves-alone.md), and has the test after it.

**Cost:** Commits pause up to half a second longer when a server grows.
