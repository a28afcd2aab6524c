# Backups take a database for a copy after all its disks were replaced in turn

**Found by:** a tester of the operator's tools.

**Cases:** `operator/replaced-disks-end-the-increments`

**How it showed:** Between two incremental backups, each of three replicas was rebuilt on an empty disk, and then each node was restarted in turn. The database never stopped, yet the next backup to that destination was refused as a copy's. Without the nodes' restarts it worked.

**Cause:** Read, and not proved by a patch. `require_to_go_on` in `crates/backup/src/writer.rs` wants either a folder that the last backup knew, or a member of that time that is still running. A rebuilt folder gives no verdict in `Milestone::verdict_of`.

**Fix:** Open, and not yet tried. A rebuilt folder should inherit its seat's lineage, in a way that a copy by `cp` doesn't.

**Test:** `operator/replaced-disks-end-the-increments` in `tests/cases` is expected to fail.
