# A copied `baton up` folder aimed commands at the original

**Found by:** testing.

**Cases:** `operator/copied-up-folder-aims-at-the-original`

**How it showed:** `baton reset-password --dir COPY` changed the running original's password.

**Cause:** The file `storage-address` outlives `baton up`, and is copied with the secret.

**Fix:** `baton up` locks that file once it has written it, and a command uses the address only while it is locked.

**Test:** `a_command_for_a_copy_of_the_folder_does_not_reach_the_running_original`, in `tests/cli/up.rs`.

**Cost:** Storage that is started by hand on such a folder must be named with `--storage`.
