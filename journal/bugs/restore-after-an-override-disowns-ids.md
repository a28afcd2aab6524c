# Partly fixed: a restore disowned the IDs from after an override

**Found by:** the tester of the operator's tools.

**Cases:** `restore-after-an-override-disowns-ids`

**How it showed:** A backup was taken, two mirrors went on without the third, and the backup was restored. In half of the restores, `baton_outcome` called an ID
from after the override "in the future" (`22023`) and not `aborted`, and new IDs lay below it.

**Cause:** An override and a restore skip lives from the same range, so either may land higher.

**Fix:** A restore skips the room of two overrides as well. Only the first three restores in a row do, and every skip's random part is a tenth shorter, so that 127
restores still fit in 24 bits. A shorter skip for overrides would have made them likelier to issue an ID again.

**Test:** backup `epochs::a_restore_lies_above_the_lives_of_an_epoch_that_began_after_its_backup`, and the tests in `crates/model/src/ids.rs`.

**Still open:** Three or more overrides after the backup, or one in a database that has been restored three times. A backup can't know what came after it, and about 170
overrides reach every life there is. So no ID is left that a restore could both keep for itself and call aborted for good, and only wider IDs would end that. The error is no wrong answer. `a_restore_clears_any_number_of_overrides` is expected to fail.
