# Commands that commit by themselves keep no receipt

**Found by:** the tester of `tenants`.

**Cases:** `tenants/discard-all-keeps-no-receipt`

**How it showed:** A proxied client was reset when the reply to its `DISCARD ALL` or `CREATE INDEX CONCURRENTLY` was lost with the node.

**Cause:** Read: they call `Block::commit` with no `Sequel`, so `sign_commit` keeps nothing.

**Fix:** Open. Set one with the command's tag before its last commit.

**Test:** Its cases, in `tests/cases`.
