# A sole member that nobody could hear kept the majority out

**Found by:** a tester of the core.

**Cases:** `mute-member-locks-out-the-majority`

**How it showed:** Two of three nodes died in turn, and came back while nothing that the survivor sent could reach them. The survivor committed on alone, and the two were never admitted.

**Cause:** There were two. The member counted a joiner towards its half unless that joiner said that it could not connect, which one that has never heard the member does not try. With that mended, the member gave up, and was at once admitted alone again: joiners were seated in the order of their IDs, and the other two could not sit beside it.

**Fix:** A joiner counts only once it says that it has heard the member. One that answers over TCP and misses only the heartbeats is left out of the electorate, as [one that isn't heard](unheard-joiners-stop-the-cluster.md) already was. Joiners that lack the fewest others are seated first.

**Tests:** `a_member_that_most_nodes_cannot_hear_makes_way_for_them` in `crates/membership/tests/cluster/cuts.rs`, which failed without either half of the fix. `it_stays_if_they_only_miss_its_heartbeats` guards the exception.

**Cost:** A member gives up if joiners are the majority and take over 500 ms to try their connection to it. No message has changed.
