# A later read still walks through a dead bulk load

**Found by:** the tester of the fix in [readers-walk-a-bulk-load.md](readers-walk-a-bulk-load.md).

**Cases:** `recovery/later-commit-reads-a-dead-load`, `recovery/serializable-commit-reads-a-dead-load`, `recovery/scan-chases-a-load`

**How it showed:** A node died with 30 million rows uncommitted. The first read of the table's newest row took about 0.5 s, but the second or third took 20 to 32 s, in three runs of three. 0.7.0 took 31 s. With the loader alive, the case passes.
With a release build on a busy machine, the serializable commit of the second case took 17 s in one run of two. The count beside a living load, in the third case, took 5.8 and 7.0 s.

**Cause:** Not proved. The slow read came at 6 s after the death if reads began at 3 s, and at 17 s if they began at 12 s. So earlier reads probably bring it on: the sweeps that they ask for may break the seals that a later read needs. The cause in the third case is unknown.

**Fix:** Open. None has been tried.

**Test:** The cases.
