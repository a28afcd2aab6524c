# The spill file ignores limits of its surroundings

**Found by:** the testers of `reported` and `upgrades`.

**Cases:** `reported/file-size-limit-kills-a-node`, `reported/spill-passes-its-limit`, `upgrades/kubernetes-node-cannot-spill`

**How it showed:** Under `ulimit -f`, a sort killed its node with `SIGXFSZ`. On a file system without holes, the file took 1,073 MiB under a `--spill-limit` of 64. With `deploy/kubernetes/nodes.yaml`, every spill got `58030`.

**Cause:** Read: nothing handles that signal, and offsets in the file rise to 256 GiB. Room counts as free before it has been given back. The manifest has no volume that can be written.

**Fix:** Open. Ignore the signal, begin a new file at the limit or when holes are refused, and mount a volume.

**Test:** Its cases, in `tests/cases`.
