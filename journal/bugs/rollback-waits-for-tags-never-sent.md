# A rollback waited for tags that were never sent, and on an old clock

**Found by.** [The attack on short holds](../attack-on-replies.md), by reading. No release had it.

**How it showed.** In two ways, neither with a wrong answer.

- While storage was silent, a statement that timed out was followed by a `ROLLBACK` that waited and then failed too, though the block had heard no bare tag.
  Before short holds it returned at once, and pools count on that.
- A client updated a row, paused for longer than its `statement_timeout`, and rolled back. If storage then took over 250 ms, the `ROLLBACK` got `57014`.

**Cause.** `has_postponed` looked at all that the connection still owed, which includes what a stopped statement had read. And a `ROLLBACK` had never waited
before, so it started no clock and ran on the deadline of the statement before it.

**Fix.** The connection notes which call and which commits its bare tags went without, as it sends them, and a rollback waits only while those are outstanding.
That also holds after a first `ROLLBACK` was stopped. A rollback that waits starts the statement timeout anew.

**Tests.** `crates/sql/tests/sessions/short_holds.rs`: `a_rollback_waits_for_no_statement_that_got_no_tag`, `a_rollback_that_waits_has_the_whole_statement_timeout`
and `a_rollback_that_was_stopped_still_waits_for_the_commit_under_its_tags`.
