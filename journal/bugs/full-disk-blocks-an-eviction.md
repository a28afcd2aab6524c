# A full disk blocked an eviction

**Found by:** testing.

**Cases:** `storage/full-disk-blocks-an-eviction`

**How it showed:** With the ballast spent, a dead node stayed a member, and reads hung.

**Cause:** A fence waits for the batch that is being staged, and that batch waited for the list of writes to grow.

**Fix:** The list grows before a batch is taken. On a file system that needs room to overwrite, a batch can still wait.

**Test:** `a_life_is_evicted_while_the_list_of_writes_has_no_room_to_grow` failed without the fix.

**Cost:** One more `fstat` for each batch.
