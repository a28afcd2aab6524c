# The parts of a restore refuse their plan while the archive runs

**Found by:** a tester of the operator's tools.

**Cases:** `operator/plan-of-a-running-archive-is-refused`

**How it showed:** A restore on many machines wrote its plan from an archive that was still running, with no `--time`. Each part then failed with "the plan was written for another backup".

**Cause:** Read, and not proved by a patch. `run` in `src/commands/restore.rs` opens the archive's newest moment before it reads the plan, and by then there is a newer one.

**Fix:** Open, and not yet tried. A part should open the moment that its plan names.

**Test:** `operator/plan-of-a-running-archive-is-refused` in `tests/cases` is expected to fail.
