# A copy of a server's folder wrote into the original's archive

**Found by:** testing.

**Cases:** `reported/copy-writes-into-the-archive`

**How it showed:** Restores from the original's archive gave the copy's database.

**Cause:** The place was tied only to the database's ID, which a copy shares.

**Fix:** Each moment records the runs of storage's servers and their counts of writes. Storage keeps that history already, so no token, message or level is needed, and no crash can lock the original out. A writer must have passed the last moment's point. A fresh copy of an idle original has, so a lone server must also be in the recorded run, or at the recorded address. For a copy that comes before any such moment, a running archive checks each newcomer against its own storage, and ousts it.

At first a new address was refused only while the original answered at the old one. A complete copy of a stopped original then took the place. Nothing can tell that from a move, so a moved server now needs a new place.

A copy still passed if it had the original's address, as `127.0.0.1` is on any machine, or if only 0.7.0 had written the place. Its bytes can't give it away, but the file system can: `cp`, `rsync` and `tar` make new folders, with new times of creation. A lone server now tells a backup that time, if the handshake shows that it can be asked, and the milestone records it. A writer with another time is refused, unless a node of the last moment is still a member, which makes it a move. Against a moment of 0.7.0, a folder is refused if it was made after that moment. Inode numbers were not used, since some file systems change them at each mount, which would lock the original out.

0.8.0 did not ask three replicas, since each may be moved with its folder, and a `cp -a` of all three took the place. Now each is asked, and one folder that is still the same is enough, so replicas can move one or two at a time. The times lie in the writer's own record, since the milestone's type is frozen, and is written four times a second.

A snapshot of the disk keeps those times, and so do files that are copied over the original's own. Such a copy still passes in two cases, if the original has added no moment since. No system could refuse a snapshot there and still admit the original:

- It has the original's addresses. A copy of the whole disk or machine then has the same bytes, names and peers as the original after a restart. Any token that the original keeps is in the copy too, and one that is kept elsewhere must be given to whoever shows those bytes.
- Only 0.7.0 has written the place. That release recorded neither a run nor an address, so the place holds nothing that the two don't share.

For the first case, take two stories. In one the original is stopped, and started again. In the other it is stopped, a snapshot of its machine is started in its place, and the original will come back later. Up to that return, the server, the writer and the store read the same bytes and get the same messages in both. So any rule that refuses the copy also refuses every restart. Only something that the snapshot does not carry can tell them apart:

| Identity from outside the disk | Why it doesn't close the gap |
| --- | --- |
| The disk's serial number, from `/sys/dev/block` | It would refuse a snapshot on a new volume that has a serial of its own. It is the same if the snapshot is put back on the disk, or the hypervisor clones it too, and loop, overlay and network file systems have none. A serial that changes under the original would end its archive. This is the one design that could narrow the gap. It is not built, since it was not tried on any real cloud's volumes. |
| The machine's ID or hardware address | `/etc/machine-id` is in the snapshot. The others change whenever a volume or a container moves, which the original does. |
| A token that the operator gives | The copy is started by the original's commands, which is the fault itself. |
| A lease in the store | A stopped original renews none, like one that is gone. |

Copied files pass in the same way if their file system keeps no times of creation. They also pass if the place's last moment names no times, as for 0.7.0 and for 0.8.0's three replicas, and they were copied before that moment from an original that then wrote nothing.

Until the original comes back, nothing that the place or a restore can see differs from a restart of the original. When it does, it is refused, and under 0.8.0 restores went on giving the copy's data with no word. Now it leaves its pedigree in the place, and a restore refuses each moment that is not in that past. Three other designs were weighed, and not built:

| Design | Why not |
| --- | --- |
| Every refused writer leaves the mark. | A test system that is started with the original's commands would stop the original's restores. So one that is plainly the copy leaves none: its last common run ended sooner, or its folders are younger. |
| The original ousts the copy, and takes the place back. | After a wanted return to a snapshot, the old disks would look like the original, and swap the histories silently in their turn. |
| The restore only warns. | A script would not notice. |

Two snapshots of a stopped server tie. So the second to come disputes the place even if the first was the original, and the operator deletes the mark.

Where an earlier release mixed two histories, a restore is refused without `--time`, and for the times at which both wrote. It can't tell a time at which only the copy wrote, or a mixture that ended before the place's last two hours.

**Test:** `a_copy_of_the_folder_adds_nothing_to_the_increments_of_the_original` and `an_archive_ousts_that_of_a_copy_which_cannot_see_the_original` in `crates/backup/tests/backup/writers.rs`. `copied_files_at_the_address_of_the_original_add_nothing_to_its_increments` catches the planted `archive-takes-any-folder`. On real processes, a `cp -a` at the same address took the place before this fix and was refused after it, also where 0.7.0 had begun the place. `a_snapshot_at_the_address_of_the_original_adds_nothing_to_its_increments` is expected to fail. `rivals.rs` has the three replicas, and the disputes, which catch the planted `archive-has-no-rivals`.

**Cost:** An archive makes a small listing and a read every 2 s. A database that was rolled back behind its archive needs a new place. So does a lone server, or a whole set, whose folders are copied to another disk while everything is stopped.
