# An older root served on, though a block server knew better

**Found by:** the tester of plans and admitted gaps.

**Cases:** `plans/older-root-outvotes-its-witness`

**How it showed:** Two of three block servers were down across a restart of the root, whose folder was later put back by accident. The third server came first, and only exited. The database then served 2 of 22 confirmed payments.

**Cause:** It was not the list of folders that are left behind. A server stores its witnesses only with a batch of blocks, and this one had got none in the lost run, so the root agreed with them. The server found out from the root's record of its saves, and that check ended only its own process. Three mirrors that had all restarted were never told either. The list did hide a witness that came late.

**Fix:** A server that finds the root older disputes it before it exits. Each mirror that lacks what the server saw notes that in a file, and stops. `--accept-older` now works with block servers, and lifts the stop for the servers as they then are. It also frees a lone root that 0.9.0 has condemned. The mirrors then skip some lives, so no transaction ID is issued again and the slots are in doubt. The dispute goes only to a program that has level 4, and 0.9.0 passes over the files, so this holds from the restart.

A root that was put back and moved at once is stopped too. Its witness last served a root elsewhere, as a copy's server has. But a copy's server has changed roots since the two histories parted, and the witness has not. So from level 4 a folder keeps the save since which its root has stayed, and the root compares that with its record. A copy whose own server has never started can so be stopped by the original's, if that is given the copy's `--storage`.

One wanted rollback still needs no operator: the server has seen a life that a lost run admitted. It must also [prove that another server was put back](servers-that-were-away-excuse-an-older-root.md).

| Other design | Why not |
| --- | --- |
| Store the witnesses with each save. | Mirrors that have all restarted take each other's word. Servers that had met an older root would also condemn the right one. |
| Confirm nothing after a restart of the root until half of the seats have stored that run. | Commits would stop where they now go on. |
| Stop for every witness. | A stopped database's snapshot would need the operator although the folders prove the intent. |

**Test:** `slices/disputes.rs` in `crates/storage/tests/storage` has the witness come first and late, and the root move, on one mirror and on three. `rollbacks.rs` has the wanted rollbacks.

**What no system can know:** Until the witness is back, the root and the other servers are byte for byte those of a database that has only restarted.

**Cost:** More wanted rollbacks stop the root once, if a server has missed them: those that undo no admission, those after which the root has restarted again, and those that a server of 0.9.0 has missed, since it doesn't store the last life. Each admission costs every block server one save.
