# The cluster's secret stayed in each process's environment

**Found by:** reading what others have met in like systems.

**Cases:** none.

**How it showed:** `/proc/PID/environ` showed `BATON_SECRET`, `BATON_PASSWORD` and a bucket's keys for as long as a process ran, and `ps` showed a password in the load generator's `--url`. systemd-coredump logs both, and any panic outside a session aborts the process. The logging itself was only read of.

**Cause:** Variables were the only way to give a secret. Unsetting one doesn't help, since `/proc` shows the strings that the kernel first put on the stack.

**Fix:** Each secret can come from the file that its variable with `_FILE` names, and `deploy/` does so. A process overwrites those strings as it starts. `baton up` hands its processes files in memory, so that a secret which it was given reaches no disk. The shipped units turn core dumps off, since a dump holds whatever the process knows.

Letting a variable override a file was set aside: a stale variable would silently undo a replacement of the secret. Setting both is an error.

**Tests:** cli `secrets::*`, and the unit tests of `crates/secrets`.

**Cost:** None.
