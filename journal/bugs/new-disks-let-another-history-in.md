# New disks let a rolled-back set into its old archive

**Found by:** testing.

**Cases:** `rolls/new-disks-let-another-history-in`

**How it showed:** Three replicas were put back to their snapshots, and their incremental backups were refused. After two of them had got new disks, a backup succeeded, and the restore gave the abandoned history.

**Cause:** A rebuilt folder doesn't know its seat's past, and counted as a vote for any history with the database's ID. Two such outvoted the one that knew.

**Fix:** Such a folder abstains. If no folder can tell, the proof is a node's life that was a member at the last moment and is heard now. Without that the place is refused.

**Test:** backup `new_mirrors::new_disks_do_not_let_a_rolled_back_set_into_its_archive`.

**Cost:** A set needs a new place if all its disks are replaced and all nodes restart with no moment in between. A rebuilt folder could inherit its helpers' histories, which would need a new message and a new field.
