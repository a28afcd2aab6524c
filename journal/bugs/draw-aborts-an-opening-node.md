# A draw from a sequence aborted a node that was still opening

**Found by.** A sweep of fresh simulator seeds.

**Cases.** Seed 3001274 at 388f378.

**How it showed.** After every process had crashed, one node served clients before the oldest member had opened the trees. A client drew from
a sequence, and the oldest member aborted with "the database is open".

**Cause.** The oldest member coordinates ordered sequences from the moment that it joins, and stores their state in a tree. No other question
between nodes needs the trees.

**Fix.** A request about a sequence waits until its receiver has opened the trees and checked their format.

**Test.** `crates/transactions/tests/transactions/sequences.rs`: `a_draw_waits_for_a_coordinator_that_is_still_opening_the_database`.
