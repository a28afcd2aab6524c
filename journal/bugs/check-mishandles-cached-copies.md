# `baton check` passed over a block that it could have saved, or lost its last copy

**Found by:** tests of [the repair for unused damage](unused-damage-stops-backups.md), before its release.

**Cases:** `check-skips-blocks-that-storage-has-cached`, `check-drops-the-last-cached-copy`

**How it showed:** A block of a table rotted on disk while storage still had it in memory. The check mended nothing, and the table was unreadable after a restart.
Where only nodes had it, a kill during the check lost it.

**Cause:** The check looked only at blocks that storage could not give at all. It then took the block from the other caches, to give it a new version.

**Fix:** Any damaged block that can still be read is sent to storage at the version that it has (`Cache::store_again`).

**Test:** stories `mending::a_block_that_storage_still_remembers_is_stored_again_and_no_cache_loses_it`. It was seen to fail without the fix,
where nothing is mended, and with only the new version put back, where the other node loses its copy.

**Cost:** None.
