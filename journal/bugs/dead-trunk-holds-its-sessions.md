# A dead trunk held its sessions

**How it showed.** With every packet of one trunk dropped, and its node otherwise reachable, the clients on that trunk still waited after 45 s. No release had this bug.

**The cause.** The proxy gave such a trunk no new channels, but left its end to the keepalive, which sleeps while a request is unacknowledged. The node closed its own end after 30 s, and the news of that was lost too.

**The fix.** The proxy also closes a trunk that has been ignored for 30 s, and its sessions resume. A shorter time would abort the transactions that outlast a cut today.

**The test.** `a_trunk_that_alone_gets_nothing_through_gives_its_sessions_up_in_time`, which fails with the planted `proxy-keeps-a-dead-trunk`.
