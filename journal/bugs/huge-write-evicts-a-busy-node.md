# Huge writes, messages and arguments held a busy worker

**Found by:** the work on [huge result rows](huge-result-row-evicts-a-busy-node.md), and the project's own comparison.

**Cases:** `baton-compare greed` and `scale`, on cores that other work keeps full.

**How it showed:** Writing or locking a row of hundreds of MB could get a starved node evicted. `has_schema_privilege` with arguments of 60 MB closed a bystander's connection.
A bystander waited 10.7 s behind eight greedy sessions.

**Cause:** The worker copied a whole row or message into fresh memory in one turn. A list of privileges was read outside the meter. Each of a bystander's many short turns
waited for a round of all the long ones.

**Fix:** A visit shares a huge value with its caller, and another thread decodes, encodes and compares it. An insert copies it over many turns. A long message gets all its room once
4 MiB have come, and is read 4 MiB in a turn. Privileges are metered. After a heavy turn, sessions that have had none go first for a quarter of its length.

An update that made a small row huge copied it twice more, to store the old version as a difference from it, which is now left out. A scan copied and decoded a huge row to sort it by its long key, and now
decodes only the key. A concurrent index build and `baton check` decode a huge row on another thread.

**Test:** `crates/pgwire/tests/huge_rows.rs`, `long_lists::a_huge_list_of_privileges_is_refused`, and `a_modest_session_does_not_wait_…` in `exec/turn.rs`.

**Cost:** Two more visits to the leaf for a huge row. Beside other work, heavy statements may take a quarter longer.
A bystander may still wait up to 1 s for each session's first heavy turn.
