# A storage server ignored SIGTERM while it started

**Found by:** following up a lead, that a server with 104 MiB once ignored SIGTERM.

**How it showed:** A server of 0.4.0 whose folder was slow to open still ran 3 s after SIGTERM, and went on to start. Opening can mean reading every block.

**Cause:** It caught the signal from the start, and looked at it only once it served.

**Fix:** A signal during the start ends the process at once. That is safe at any moment, as a crash is.

**The lead itself** had another cause. It repeats on 0.3.0 under `ulimit -d` of 96 or 104 MiB, but only with `RUST_BACKTRACE=1`: the server panics for lack of memory,
runs out of it again while it prints the backtrace, and its main thread then waits on a lock for ever. Without that variable it aborts. 0.4.0 refuses such a limit at its start.

**Test:** `a_storage_server_stops_while_it_is_still_opening_its_folder`, in `tests/cli/signals.rs`.

**Cost:** None.
