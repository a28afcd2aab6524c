# Heartbeats to absent machines silenced the others

**Found by:** testing.

**Cases:** `network/cut-minority-silences-the-majority`, `network/dead-machines-block-a-cold-start`

**How it showed:** With four of nine machines cut off, the healthy five lost over 60 lives in 45 s. With seven of 16 off, the rest never formed a
cluster.

**Cause:** All heartbeats left through one socket. Those that waited for ARP stayed charged to its buffer for 3 s, and the rest were dropped.

**Fix:** A datagram that the socket refuses leaves by a fresh one.

**Test:** `a_datagram_that_its_socket_refuses_leaves_by_another`, in `crates/host/src/os/net.rs`. Only the cases fill a buffer through ARP, which
needs root.

**Cost:** Such a heartbeat has another source port, which no node looks at.
