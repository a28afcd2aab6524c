# A damaged block stopped a growth to mirrors

**Found by:** testing.

**Cases:** `storage/damaged-block-stops-growth`

**How it showed:** The newcomers stood at `rebuilding, 99%` for ever, and logged nothing.

**Cause:** A pass waited for every block to be readable, and a lone server has nobody to repair one from.

**Fix:** A mirror that never had a block, which all the others call damaged, stores a lost page at its version. A repair claims a new incarnation only
for blocks that all others can read, since it used to drop every client each second in vain. A read that meets damage asks the other mirrors for the
page, and so ends with an error while one is away.

**Test:** `a_server_with_a_damaged_block_grows_and_the_set_reports_that_block`. The planted bug `mirrors-wait-for-a-lost-block` is the old behaviour.

**Cost:** A dropped table's damaged leaf is still never freed, since it has the only link to the rest of its level. Backups go on failing, and name
it.
