# A unique index that 0.3.0 had set aside took a duplicate

**Found by.** The list of known issues. Tests of the operator's tools and the work on the fix both found the interrupted drop and the false duplicate.

**Cases.** `stopped-drop-opens-a-set-aside-index` and `set-aside-index-reports-a-false-duplicate`.

**How it showed.** After an upgrade to 0.3.0 had set a wrong unique index aside, it took a key that a row had, under 0.4.0 too. So did an index that 0.4.0 had set
aside, once a `DROP INDEX CONCURRENTLY` of it had timed out. A plain insert of a free key into such an index got `23505`, and `ON CONFLICT (columns)` got `42P10`.

**Cause.** 0.3.0 set indexes aside as `Building`, a state whose entries writers trust, and 0.4.0 checked only those that were `Ready`. The first step of a concurrent
drop made a `Doubted` index `Building`, and so did the last of a concurrent rebuild, for the old tree. Only upserts asked whether an entry in their way could be believed.

**Fix.** The upgrade has a third `Revision`, under which it checks each unique `Building` index with a suspect expression. That becomes `Ready`, rebuilt if need be, or
else `Doubted`. A drop leaves an index `Doubted` through its first wait, and a rebuild has its old tree take no entries from the swap on. An entry of a `Doubted` index
gives `23505` only if its row has that key, and otherwise `55000`, which an upsert that names the index gets too. `baton check` lists such an index as a problem, since a dump leaves it out.

**Test.** `tests/cli/leftovers.rs`, on backups that 0.3.0 made, and on those after 0.4.0 had upgraded them. Each test that uses
`upgrade::open_in_doubt` was seen to fail without the report in `baton check`, which then says "sound".

**Cost.** The catalog has one more key, `k`. The upgrade can't tell such an index from one that a node's death or an interrupted drop left half done. If that has a suspect
expression, it is completed too, or set aside if its table has duplicates.
