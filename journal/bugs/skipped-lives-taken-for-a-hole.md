# The lives that an epoch skipped were taken for lost logs

**Found by:** testing, and the simulator's seed 903965 at 18f433c. An unmerged branch had this fix.

**Cases:** `storage/false-hole-after-an-epoch`, `network/second-new-disk-waits-for-ever`

**How it showed:** After a second crash within about half a second of an epoch's first decree, a new disk waited for `--trust-folders`, and
`--sole-survivor` refused a complete folder.

**Cause:** The decree skips some 100,000 lives, which the view then calls retired. Until the next copying pass, `Holdings::has_hole` took each for a
retired life whose log is missing.

**Fix:** It leaves out a life that an epoch skipped, unless the folder has a log or a decided end for it.

**Test:** Both tests of `crates/storage/tests/storage/epochs.rs`. The planted bug `skipped-lives-count-as-lost` is the old rule.

**Cost:** None.
