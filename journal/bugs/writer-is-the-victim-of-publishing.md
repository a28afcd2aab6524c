# A writer could be the victim of a deadlock with publishing

**Found by:** `feed_waits::writers_of_several_tables_get_no_deadlock_from_publishing`, when a change to the feed shifted its schedule.

**Cases:** None.

**How it showed:** A transaction that inserted into three tables got `40P01` while another session created a publication of all tables.

**Cause:** A try at publishing looks for a deadlock after 50 ms, and so should be the one to give way. But a later look leaves a cycle to whoever has closed it. So in a try of over a second, a writer that closed one after the try's first look was the victim. The first guess was another race, which proved to be real too: the try closes the cycle, and the writer's first look falls within its 50 ms.

**Fix:** A try begins its wait anew every 500 ms. And a first look leaves a cycle to a waiter with a shorter `deadlock_timeout` that has yet to look.

**Test:** `a_writer_that_closes_a_cycle_during_a_long_try_is_not_its_victim` and `a_writer_that_looks_just_after_publishing_has_closed_a_cycle_is_not_its_victim`, in `feed_waits.rs`.

**Cost:** A try that stands in line behind another change of a table loses its place every 500 ms.
