# A mirror set kept the ID of the lone server that it grew from

**Found by:** testing.

**Cases:** `disks/copys-node-finds-the-original`, `disks/grown-copy-passes-for-the-original`

**How it showed:** A node of a copy lost its own storage, asked the original's nodes where storage was, joined the original, and deleted its rows. A
node of a grown copy with one wrong address wrote into the original. A grown copy's mirror could also take a seat of the original.

**Cause:** A copy of a lone server's folder keeps the database's ID, and so did every set that grew from either.

**Fix:** A server draws a new ID when it begins to grow, and the set keeps that server's past runs (`origin.rs`). A client that knows only a lone
server follows to the new ID only if all that it saw is in that past. Tokens would not have done: a node that has lost storage for long is listed
nowhere.

**Test:** `crates/storage/tests/storage/growth.rs`. Its three tests of copies and originals failed without the fix.

**Cost:** The folder's format and the storage protocol are now 4.

## Sets that grew under 0.2.0

They keep their IDs, since a new one would need all three mirrors at the upgrade. They are told apart by their
[notes of restarts](later-snapshot-is-merged.md) instead, of which the upgrade makes the first. A client refuses addresses of two sets that share no
note, and isn't led from one to the other. A folder of the one is `forked` in the other. A server of such a set also refuses a client that expected its
seat at another address. `crates/storage/tests/storage/siblings.rs` has the tests. Its three of clients failed without this.
