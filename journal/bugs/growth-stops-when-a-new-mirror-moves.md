# A growth stopped if a new mirror was moved or replaced

**Found by:** the list of older faults. The simulator had met it, and its operator was changed to avoid it.

**Cases:** None.

**How it showed:** The set never reached three. If the lost mirror had its seat already, commits waited too.

**Cause:** New mirrors take their seats in order of address, each with all of its `--mirrors` in view. One waited for the old address, and the moved one for its turn. The first server also refused a new seat at an address that it had not been given.

**Fix:** A mirror whose address was not part of the growth goes first, and the other finds it through the first server. A server that has begun to grow accepts any address, as a full set does. Before it has begun, it still needs an answer from both addresses that it was given, since its folder may be from before an earlier growth.

The simulated move then showed one more fault, in seeds 22 and 120 of `filling-mirrors` at 177c6c15. If the second mirror moved and the first restarted before the third had its seat, the first took itself for a copy, and the database got a new identity. Amid a growth, an address that is still listed now counts like a seat's.

One moment is open. If the second mirror's disk is lost while the third has its seat and is making its last pass, only one of three folders is whole, and each new mirror waits for the other. Those two may have confirmed a write together.

**Test:** `lost_newcomers`, at 60 moments for each new mirror. The two tests that lose a disk are expected to fail at that moment. The simulated operator moves a new mirror in half of its growths.

**Cost:** One more survey for each new mirror.
