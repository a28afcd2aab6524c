# Two block servers with swapped folders refused each other's zones

**Found by.** Tests of block servers.

**Cases.** `block-servers/swapped-folders-in-zones-exit`

**How it showed.** With `--zone`, both exited at every start, so no slice had a majority.

**Cause.** `check_zone` compared each with the zone that the other last had.

**Fix.** It passes over the folder whose address the server has taken.

**Test.** storage `slices::folders::swapped_folders_swap_their_zones`.

**Cost.** None.
