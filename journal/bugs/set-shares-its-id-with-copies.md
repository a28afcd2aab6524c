# A mirror set kept the ID of the lone server that it grew from

**Found by:** the testers of `disks`.

**Cases:** `disks/copys-node-finds-the-original`, `disks/grown-copy-passes-for-the-original`

**How it showed:** A node of a copy lost its own storage, asked the original's nodes where storage was, joined the original, and deleted its rows. A
node of a grown copy with one wrong address wrote into the original. A grown copy's mirror could also take a seat of the original.

**Cause:** A copy of a lone server's folder keeps the database's ID, and so did every set that grew from either.

**Fix:** A server draws a new ID when it begins to grow, and the set keeps that server's past runs (`origin.rs`). A client that knows only a lone
server follows to the new ID only if all that it saw is in that past. Tokens would not have done: a node that has lost storage for long is listed
nowhere.

**Test:** `crates/storage/tests/storage/growth.rs`. Its three tests of copies and originals failed without the fix.

**Cost:** The folder's format and the storage protocol are now 4. Sets that grew before this release keep their IDs, so two such sets from one lone
server still pass for each other.
