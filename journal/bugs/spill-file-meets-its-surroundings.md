# The spill file ignored limits of its surroundings

**Found by:** testing.

**Cases:** `reported/file-size-limit-kills-a-node`, `reported/spill-passes-its-limit`, `upgrades/kubernetes-node-cannot-spill`

**How it showed:** Under `ulimit -f`, a sort killed its node with `SIGXFSZ`. On a file system without holes, the file took 1,073 MiB under a `--spill-limit` of 64. With `deploy/kubernetes/nodes.yaml`, every spill got `58030`.

**Cause:** Nothing handled that signal, and offsets in the file rose to 256 GiB. Room counted as free though the file system had refused to take it back. The manifest had no volume that can be written.

**Fix:** A node catches the signal. The write then fails its statement with `53100`, and later files end before that offset. A file spans a sixteenth of the limit, and room that is not taken back counts until its file is closed. The manifest mounts a volume.

**Test:** cli `signals::a_limit_on_the_size_of_files_fails_one_sort_and_no_later_one`, sessions `spilling::a_disk_without_holes_holds_no_more_than_the_limit`, and `test_a_node_under_kubernetes_has_a_folder_to_spill_to`.

**Cost:** A large spill has up to sixteen files open in place of one.
