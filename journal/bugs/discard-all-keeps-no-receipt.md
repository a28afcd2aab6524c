# Commands that commit by themselves keep no receipt

**Found by:** testing.

**Cases:** `tenants/discard-all-keeps-no-receipt`

**How it showed:** A proxied client was reset when the reply to its `DISCARD ALL` or `CREATE INDEX CONCURRENTLY` was lost with the node.

**Cause:** They call `Block::commit` with no `Sequel`, so `sign_commit` keeps nothing.

**Fix:** Every command that commits by itself ends in `commit_last`, which names its tag beforehand. If an earlier step has used the promised ID, the proxy first gets a note, so that only the last commit is in doubt. A node that is lost between two steps still resets its client, since the command is then half done.

**Test:** `a_command_that_commits_by_itself_keeps_its_reply` in `crates/proxy/tests/proxied/exchanges.rs`.

**Cost:** A round trip to the proxy before the last of several steps.
