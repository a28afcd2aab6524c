# The shipped units could not use a spill folder or a restored database

**Found by:** reading the units.

**Cases:** none.

**How it showed:** With a `--spill-dir` outside `/var/tmp`, every spill failed while `/health` was well. After a restore by root onto a mounted `/var/lib/baton`, storage could not open its files. Both were shown without systemd, with the same mounts and owners.

**Cause:** `ProtectSystem=strict` makes all but a few folders read-only. `StateDirectory` changes owners only if the top folder's is wrong.

**Fix:** The node's unit has `ProtectSystem=full`, and can't reach storage's folder. `ReadWritePaths` would have to name the folder, and takes no variable. Storage's unit first gives root's files in its folder to `baton`.

**Test:** None. `systemd-analyze verify` accepts the units, but they have not run under systemd.

**Cost:** The node may write wherever its user may, outside `/usr`, `/boot`, `/etc`, `/home` and storage's folder.
