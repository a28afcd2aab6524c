# A refused `--block-servers` kept `baton up` from starting again

**Found by.** Tests of upgrades and deployments.

**Cases.** `upgrades/refused-option-wedges-up`

**How it showed.** Every later start said "this database has more block servers".

**Cause.** The refused start had made the servers' folders, and any such folder counted as one in use.

**Fix.** Only a folder with a table of versions counts, which a server makes once the root has a map for it.

**Test.** cli `up::the_folder_of_a_block_server_that_was_never_admitted_does_not_count`.

**Cost.** None.
