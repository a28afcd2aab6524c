# Open: HAProxy 2.6 won't start as an ordinary user with no `USER`

**Found by.** Tests of the fixes to the proxy, membership and upgrades.

**Cases.** `proxy-wont-start-unless-user-is-set`

**How it showed.** With an empty environment, as in a container, it exits with `Cannot set uid 65534`.

**Cause.** [The repair for lib/pq](proxy-hides-a-reset.md) must give up root on 2.6, and takes a missing `USER` for root.

**Fix.** None. The file has no other way to learn its user. The opposite guess would leave a service that runs as root sending no reset at all, with no error.
Lua can learn the user, but can't change it or set a variable that the file could test. Ending sessions without a reset
[was built, and failed](proxys-lost-reset-strands-its-clients.md). HAProxy 2.8 and later are not affected.

**Test.** `tests/clients/test_riding_through.py`: `test_haproxy_starts_as_an_ordinary_user_with_no_environment` is expected to fail.
