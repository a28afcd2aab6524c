# A stored commit loses its short reply

**Found by.** Tests of the proxy, of the waits and of the reported leads.

**Cases.** `proxy/long-insert-keeps-no-receipt`, `reported/temporary-serials-cost-the-receipt`, `waits/forwarded-commit-loses-its-reply`, `proxy/lock-holder-awaits-its-commit-for-ever`

**How it showed.** A client whose node died behind a commit was reset, though the reply had a few bytes. One that held an advisory lock, and had sent `Flush` with its `COMMIT`, waited for ever.

**Cause.** The reply depended on things that have nothing to do with it. It shared 40 KiB with the changes of the session's state, which held a long unnamed statement, or the last value of every
sequence that the session had ever used. An errand was answered only if its statements could travel from the new node at that moment. And a session that must end waited for a `Sync` before it sent the reply.

**Fix.** The reply gets its room first. An unnamed statement that doesn't fit is marked as lost, and any other such change ends the session after the reply. A session forgets dropped sequences
whenever their number has doubled. An errand is recognized by its shape alone. The reply is sent first, and the `Sync` gets half a second.

**Test.** `crates/proxy/tests/proxied/exchanges.rs`: `a_long_statement_does_not_crowd_its_reply_out_of_the_receipt`, `dropped_sequences_take_no_room_in_a_sessions_state` and
`a_session_that_must_end_gets_its_committed_reply_without_a_sync`. `hot_rows.rs`: `an_errand_is_answered_by_a_node_that_would_not_send_it`.

**Cost.** Now and then, a commit of a session that has used hundreds of sequences looks each up in the catalog.
