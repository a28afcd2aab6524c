# Leads in storage, its copies and its network

None of the open ones was reproduced, and by reading none loses data or answers wrongly.

| Lead | Verdict |
| --- | --- |
| Two sets that grew from one lone server share an ID. | Reproduced and [fixed](set-shares-its-id-with-copies.md), but for sets that grew before this release. |
| New mirrors on copies of a lone folder make three holders of seat 0. | [Fixed](folder-from-before-growth-serves-alone.md): all wait until the copies are emptied. `new_mirrors_on_copies_of_the_lone_folder_take_no_seat_from_it` shows it. |
| A lone server's journal is older than its blocks. | Reproduced and [fixed](blocks-ahead-of-a-rolled-back-journal.md). |
| A returning mirror's blocks may be ahead of an epoch's cut. | Ruled out by reading. A cut drops only what depends on an append that the founders lack. A mirror stores a block only with all that it depends on, so it has that append, and is `forked`. If it has retired that log, the decree's witnesses show up the older founder first. |
| A mirror's older snapshot at a new address exits as replaced. | Open. It refuses, and an empty folder is the way on. |
| A retired log that an epoch brings back may "leave a gap" at a restart. | Open. That mirror refuses to start, and an empty folder is the way on. |
| With one mirror full and another down, a reservation waits. | Open. It is a wait, which ends when either is back. |
| A mirror that was down while both others moved isn't told of them. | Open. Correcting its `--mirrors` is the way on. |
| On btrfs, a full disk with no ballast stops saves. | Open. Everything waits until there is room. |
| A damaged scratch block ends the life that reaches it. | Open. |
| A dropped table's blocks are not freed after a passing read error. | Open. They stay taken until the next sweep of unfinished drops. |
| Joiners with a closed UDP port stop a cluster of one. | Open. That is rule 4, and stopping one of them ends it. |
| A wrong MTU at storage puts out some of the nodes that share it. | Open. Half of the nodes stay. |
| A table's growth may hang behind a lost log read. | [Fixed](blocked-blocks-go-unnoticed.md) with that bug, which watches the same connection. |
