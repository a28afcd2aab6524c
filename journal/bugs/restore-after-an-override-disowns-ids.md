# A restore disowned the IDs from after an override

**Found by:** tests of the operator's tools.

**Cases:** `restore-after-an-override-disowns-ids`

**How it showed:** A backup was taken, two mirrors went on without the third, and the backup was restored. In half of the restores, `baton_outcome` called an ID
from after the override "in the future" (`22023`) and not `aborted`, and new IDs lay below it.

**Cause:** An override and a restore skip lives from the same range, so either may land higher.

**Fix:** A restore skips the room of two overrides as well. Only the first three restores in a row do, and every skip's random part is a tenth shorter, so that 127
restores still fit in 24 bits. A shorter skip for overrides would have made them likelier to issue an ID again.

No skip clears every number of overrides. So a database that has skipped lives also calls an ID `aborted` if storage confirms that its life has not been admitted. That answer could
change only if a later life got both that number and, from its random start, that serial number. Restores already have that chance of sharing an ID.

**Test:** backup `epochs::a_restore_lies_above_the_lives_of_an_epoch_that_began_after_its_backup`, the tests in `crates/model/src/ids.rs`, and the story
`disasters::a_database_that_has_skipped_lives_calls_an_id_of_any_later_life_aborted`.

**Cost:** In such a database, a mistyped ID may get `aborted` in place of `22023`.
