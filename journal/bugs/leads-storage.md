# Leads in storage, its copies and its network

None of the open ones answers wrongly. Each that was reproduced has a test that is expected to fail, unless its line says otherwise. Each test that is named for a fix was seen
to fail without it.

| Lead | Verdict |
| --- | --- |
| Two sets that grew from one lone server share an ID. | Reproduced and [fixed](set-shares-its-id-with-copies.md). |
| New mirrors on copies of a lone folder make three holders of seat 0. | [Fixed](folder-from-before-growth-serves-alone.md): all wait until the copies are emptied. `new_mirrors_on_copies_of_the_lone_folder_take_no_seat_from_it` shows it. |
| A lone server's journal is older than its blocks. | Reproduced and [fixed](blocks-ahead-of-a-rolled-back-journal.md). |
| A returning mirror's blocks may be ahead of an epoch's cut. | Ruled out by reading. A cut drops only what depends on an append that the founders lack. A mirror stores a block only with all that it depends on, so it has that append, and is `forked`. If it has retired that log, the decree's witnesses show up the older founder first. |
| A mirror's older snapshot at a new address exits as replaced. | Reproduced and fixed: a folder that has just moved is rebuilt instead. `a_mirror_that_moves_with_an_older_snapshot_is_rebuilt` |
| A retired log that an epoch brings back may "leave a gap" at a restart. | Reproduced and fixed: pieces of the dropped copy are passed over when the journal is read back. `a_mirror_restarts_on_a_log_that_it_had_dropped_and_an_epoch_brought_back` |
| With one mirror full and another down, a reservation waits. | Reproduced and fixed: it gets `53100` after a second. `a_reservation_is_refused_while_one_mirror_is_full_and_another_down` |
| A mirror that was down while both others moved isn't told of them. | Reproduced and fixed: they tell it where to ask. `a_mirror_that_was_down_while_both_others_moved_finds_them` |
| On btrfs, a full disk with no ballast stops saves. | Open. A view can't be saved on a disk that takes no write, so no fix is possible. Room ends the wait. `a_life_is_evicted_while_a_copy_on_write_disk_is_kept_full` |
| A damaged scratch block ends the life that reaches it. | Reproduced and fixed: it is passed over. `damaged_scratch_blocks_end_no_life` |
| A dropped table's blocks are not freed after a passing read error. | Reproduced and fixed: the drop is tried again every 10 s. `a_dropped_table_that_could_not_be_read_at_first_gives_its_room_back` |
| Joiners with a closed UDP port stop a cluster of one. | [Fixed](unheard-joiners-stop-the-cluster.md). |
| A wrong MTU at storage puts out some of the nodes that share it. | [Fixed](shared-mtu-fault-puts-nodes-out.md). |
| A table's growth may hang behind a lost log read. | [Fixed](blocked-blocks-go-unnoticed.md) with that bug, which watches the same connection. |
| A mirror that moved and never claimed its seat may displace its replacement. | Reproduced and [fixed](abandoned-move-displaces-a-mirror.md). |
| A server with 104 MiB once ignored SIGTERM. | Reproduced on 0.3.0, and 0.4.0 refuses that limit. It led to [another bug](storage-ignores-sigterm-while-it-starts.md), which is fixed. |
| A growth still waits for a block that can't be read, if the new mirror holds an older version of it. | Reproduced, and [fixed](growth-waits-beside-an-older-copy.md). It is open for [a mirror that lags](one-rotten-block-stops-a-lagging-mirror.md). |
| Clients are told that an awaited block's contents "are lost", though it may yet be read. | Reproduced and [fixed](awaited-block-is-called-lost.md). |
| A blanked scratch block may hide versions from `wipe_versions`. | Reproduced and [fixed](blanked-version-block-hides-its-chunks.md). |
| One damaged block of the catalog keeps a node from starting. | Reproduced, and [open](lost-system-block-stops-every-node.md). |
| `unlist` may never finish under heavy allocation. | Not shown, and [changed](repair-never-ends-under-load.md) so that it needs no quiet. |
| A mend is slow. | It [reads ahead now](repair-never-ends-under-load.md), and still first waits for the trees that had been dropped when it began. |
| 4,096 lost pages may fill a mirror's list of damage. | Reproduced and [fixed](lost-blocks-fill-the-list-of-damage.md). |
| A 0.1.0 mirror that was stopped in mid-rebuild was once `forked` after the upgrade. | Not followed up. |
