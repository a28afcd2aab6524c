# A listing that ended early restored an old moment

**Found by:** a search for what others have met in like systems.

**Cases:** `elsewhere/cut-listing-restores-an-old-moment`

**How it showed:** A restore without `--time` succeeded with 3,057 of 4,076 confirmed payments, while `/health` was 200. The store lacked ListObjectsV2. One page with a status of 200 and other XML did the same.

**Cause:** `object_store` ignores `IsTruncated`, and reads any XML as an empty page. The search for the last moment trusted the listing. So did the check for ousted writers, and the claim to a place, which an empty listing passed.

**Fix:** There are two guards. Each page is checked on its way to the library, which also covers the archives of earlier releases. That can't catch a store that says that a cut page is the last, or one whose listings lag. So each folder of the index has a pointer to its last name, which is read by name and must be listed. Marks of ousting are read by name, and a claim must see itself.

| Other design | Why not |
| --- | --- |
| One pointer for the whole archive | A bucket with versions, which Object Lock needs, would hold 86,400 of one object a day. An hour's pointer has 3,600. |
| A last name that is written once in each folder | It costs no upload a second, but misses a listing that lags, and a last record that is gone. |
| A chain, in which each record's name leads to the next | It overwrites nothing, but forks where several writers share the place. |
| Restoring the pointer's moment when it is not listed | Another writer's later moment may be missing from that listing too. |

Writers share those pointers, which left [one gap](slow-backup-hides-the-archives-end.md).

**Test:** `a_listing_that_ends_early_never_restores_an_old_moment` in `crates/backup/tests/backup/losses.rs` catches the planted `archive-trusts-listings`. `a_false_page_is_asked_for_again_and_a_listing_that_cannot_go_on_is_refused` runs the real client.

**Cost:** One more small upload a second, which overwrites an object. An archive whose last record is gone no longer just ends sooner: the restore fails, and names the last whole moment.
