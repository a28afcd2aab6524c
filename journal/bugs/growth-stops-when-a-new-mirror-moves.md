# A growth stopped if a new mirror was moved or replaced

**Found by:** the list of older faults. The simulator had met it, and its operator was changed to avoid it.

**Cases:** None.

**How it showed:** The set never reached three. If the lost mirror had its seat already, commits waited too.

**Cause:** New mirrors take their seats in order of address, each with all of its `--mirrors` in view. One waited for the old address, and the moved one for its turn. The first server also refused a new seat at an address that it had not been given.

**Fix:** A mirror whose address was not part of the growth goes first, and the other finds it through the first server. A server that has begun to grow accepts any address, as a full set does. Before it has begun, it still needs an answer from both addresses that it was given, since its folder may be from before an earlier growth.

The simulated move then showed one more fault, in seeds 22 and 120 of `filling-mirrors` at 177c6c15. If the second mirror moved and the first restarted before the third had its seat, the first took itself for a copy, and the database got a new identity. Amid a growth, an address that is still listed now counts like a seat's.

One moment stayed open at first. If the second mirror's disk was lost while the third claimed its seat or made its last pass, only one of three folders was whole, and each new mirror waited for the other. Those two may have confirmed a write together, so the second can't be rebuilt from the first alone. But two seats confirm nothing without the first server, and three nothing without it or the third. So the third now finishes from the first alone, and the second is then rebuilt from both.

That holds only for the seat's first holder, and only while it keeps running, since its disk could otherwise have been rolled back. So it repeats its first claim, and the others refuse a rival's first claim. If the third restarts in that moment too, two of three are in doubt, and `--sole-survivor` is the way on.

**Test:** `lost_newcomers`, at 60 moments for each new mirror. `what_the_two_new_mirrors_have_confirmed_outlives_the_second` cuts a writer off from the first server, and catches the planted `third-mirror-needs-the-second`. [Two rivals for the third seat](rival-for-the-third-seat-panics.md) have a test of their own. The simulated operator moves a new mirror in half of its growths.

**Cost:** One more survey for each new mirror.
