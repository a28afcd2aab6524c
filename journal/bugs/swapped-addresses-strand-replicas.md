# Replicas that started under each other's stale names waited for ever

**Found by.** Tests of upgrades and deployments.

**Cases.** `upgrades/swapped-addresses-strand-replicas`

**How it showed.** After a full restart, two pods had each other's addresses while DNS was 2 s behind. Nothing committed, and nothing restarted them.

**Cause.** A replica picks its entry of `--mirrors` once, as the one that resolves to `--listen`, and never asks that name anything.

**Fix.** It resolves the names again every 5 s, and exits if another entry now leads to it in place of its own. Its next start takes the right name.

**Test.** storage `names::mirrors_that_start_under_each_others_stale_names_exit_and_come_back`.

**Cost.** Three look-ups every 5 s on each replica.
