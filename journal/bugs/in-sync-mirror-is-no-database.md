# A mirror was called `in sync` just before it could go on alone

**Found by:** tests of upgrades.

**Cases:** `t-upgrade/in-sync-mirror-is-no-database`

**How it showed:** A mirror restarted, and `baton status` showed it `in sync`. All three were stopped at once, and `--sole-survivor` refused its folder as still copying.

**Cause:** It had skipped a part of a log that the others had trimmed. Only the first pass over the blocks after it votes proves that it needs none of that part, and the state did not wait for that pass.

**Fix:** `in sync` also takes the test that `--sole-survivor` makes.

**Test:** storage `overrides::a_restarted_mirror_can_go_on_alone_as_soon_as_it_is_called_in_sync`, seen to fail without the fix.

**Cost:** Such a mirror is `catching up` for one more pass, or about a quarter of a second.
