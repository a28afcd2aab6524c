# A dead proxy kept its locks if its address answered again at once

**Found by:** the simulator, once its fault `restart_proxy` sent keepalives as late as real sockets do. Seeds 7100122 and 7100161 of `proxied` failed then.

**Cases:** none. It was not shown on real processes.

**How it showed:** A proxy's machine lost power, and was back within 2 s. Its old sessions kept their locks, and all commits stopped until the keepalive. An address that moves to another machine would do the same.

**Cause:** A node took only silence on a proxy's watch for [a sign of its death](../vanished-proxies.md). A machine that has forgotten the connection resets it, and says nothing on the idle ones.

**Fix:** However a watch fails, the node probes each session's connection, which such a machine resets. At first, a proxy with no new watch after 2 s counted as silent.

**Test:** proxied `failover::a_proxy_whose_machine_is_back_at_once_keeps_nobody_waiting_for_long`. The planted bug `proxy-that-resets-its-watch-lives` is the old behaviour.

**Cost:** That first fix could [end a living proxy's sessions](reset-watch-ends-a-living-proxys-sessions.md).
