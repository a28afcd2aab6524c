# Open: backups hold the rows of temporary tables

**Found by:** reading the manual's caveats.

**Cases:** none.

**How it shows:** What a session puts in a temporary table is in each backup that is taken meanwhile, and for good in an archive. PostgreSQL neither logs such a table nor copies it. A restored database drops them, so only a search of its files finds them.

**Cause:** They are [ordinary tables](../temporary-tables.md), so that they can be of any size and follow their session to another node. A backup copies blocks and logs, and knows nothing of tables.

**Fix:** Open. A system can prevent this, but no way is small, and none was built.

- Keep them on the node, under a key in memory as spilled rows are. The session would then end with its node, which narrows a promise.
- Encrypt them under a key of the session. Values would be easy, but the keys of trees must keep their order, and a primary key is as often the secret. So whole blocks would have to be encrypted, which the log's byte edits and their replay by other nodes don't allow.
- Give their trees a third [area](../../docs/internals/trees.md#the-system-area), which backups and archives pass over by address. This keeps every promise, and is the way to go. It needs a level, and four more changes. Old versions of all tables share a node's version blocks, so temporary rows need their own, or any update leaks them. The area must be dealt to block servers, where today all above the general one is on the root. A restore must forget those trees, whose roots are then blank, and not walk them. And on a full disk, the two areas can't use each other's free blocks.

To filter by the tree's ID in each block would do for the copied blocks, but not for the logs, whose edits name only a block.

A setting, a parameter or a routine's variable can hold a secret for a session without that.

**Test:** sessions `erasing::no_backup_would_show_the_rows_of_a_temporary_table` is expected to fail.
