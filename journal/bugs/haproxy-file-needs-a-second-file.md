# The HAProxy file no longer worked by itself

**Found by.** Rerunning the earlier cases.

**Cases.** `clients/cancel-lost-behind-haproxy`, `clients/vanished-behind-haproxy`

**How it showed.** A user who copied only `deploy/haproxy.cfg`, as the manual of 0.3.0 said, got a proxy that would not start.

**Cause.** [The repair for lib/pq](proxy-hides-a-reset.md) needs Lua, and HAProxy loads that only from a file.

**Fix.** The file is both a configuration and a Lua program, and loads itself. Lua reads the configuration as one long string, and HAProxy skips the
program as an `.if 0` block. It loads on HAProxy 2.6.12, 2.8.0, 3.0.0, 3.2.0, 3.4.0 and 3.5.0.

No way without Lua was found. By HAProxy's source, it spares a healthy client its FIN only for `silent-drop` or after a timeout in writing.

**Test.** Every test of HAProxy in `tests/clients/test_riding_through.py` now copies only that file.

**Cost.** The first two lines must stay first, and the text can't be pasted into another configuration. Either mistake stops HAProxy from starting.
