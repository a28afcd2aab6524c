# A copy of a server's folder wrote into the original's archive

**Found by:** the tester of `reported`.

**Cases:** `reported/copy-writes-into-the-archive`

**How it showed:** Restores from the original's archive gave the copy's database.

**Cause:** The place was tied only to the database's ID, which a copy shares.

**Fix:** Each moment records the runs of storage's servers and their counts of writes. Storage keeps that history already, so no token, message or level is needed, and no crash can lock the original out. A writer must have passed the last moment's point. A fresh copy of an idle original has, so a writer is also refused while another server that has passed it answers at the recorded address. For a copy that can't reach that address, a running archive checks each newcomer against its own storage, and ousts it.

Refusing every new address was considered, but it would end the archive of a server that has only moved. One case can't be told from a move: the copy has all that the place holds, can't reach the original, and no archive of the original runs. The original's next command is then refused.

Where an earlier release mixed two histories, a restore is refused without `--time`, and for the times at which both wrote. It can't tell a time at which only the copy wrote, or a mixture that ended before the place's last two hours.

**Test:** `a_copy_of_the_folder_adds_nothing_to_the_increments_of_a_running_original` and `an_archive_ousts_that_of_a_copy_which_cannot_see_the_original` in `crates/backup/tests/backup/writers.rs`.

**Cost:** An archive makes two small listings every 2 s. A database that was rolled back behind its archive needs a new place.
