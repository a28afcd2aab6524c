# A block that could yet be read was called lost

**Found by:** the work on [bad sectors](bad-sector-stops-growth.md).

**Cases:** None.

**How it showed:** Of a block that only the first server's failing disk had, queries and `baton check` said that its contents "are lost". An operator might then discard that disk.

**Cause:** A new mirror stores a lost page for such a block, and all lost pages had one message.

**Fix:** While the block is awaited, the error says that its only copy is on a disk that failed to read it, and may yet succeed.

**Test:** storage `growth::a_block_that_may_yet_be_read_is_not_called_lost`, seen to fail without the fix.

**Cost:** None.
