# Membership by gossiped consent

**Problem.** A new view needs the consent of half of the nodes, and must follow a `kill -9` within
a few milliseconds. One sick node must not evict healthy ones, and a split must settle.

**Options.**

| Option | Why not, or why |
| --- | --- |
| A coordinator asks for votes | One more round trip, and the coordinator's own death is a second protocol. |
| Count whoever was heard lately as consenting | Wrong. After a 2/3 split, the two still hold fresh heartbeats of the three, can evict one of them, and are then half of four. |
| Each heartbeat carries the sender's verdict, and anyone who counts half offers the view | Chosen. A closed connection changes every member's verdict at once, so consent costs one datagram. Storage's compare-and-swap makes rival offers harmless. |

**What the simple version got wrong.**

- *Equal halves evict each other for ever.* The evicted half asks to join, is half of the electorate
  again, and finds the members silent. So a joiner's verdict needs a second witness: storage, or a
  member.
- *A cut link has no majority.* Only its two ends complain. Witnesses who hear both ends for 100 ms
  after the complaint pick an end by one fixed rule. Counting complaints that are not yet 100 ms old
  in that rule is what stops a deaf node from taking its first victim along.
- *A paused node wakes to a silent world.* The machine runs on its own clock, which moves at most
  100 ms between two events. That also covers a stall of the whole machine.
- *A joiner slept through its admission and its eviction.* Storage had forgotten its request, and it
  waited for ever. Random faults found this at one seed in 600. A joiner now asks again whenever the
  roster doesn't list it.

**A reset connection.** With two members, one node's word is half, so a reset once evicted one of
them. Asking storage first would put a wait on the path of every real crash. Now a link counts as
closed only when a new connection fails too. A dead process refuses it within one round trip.
