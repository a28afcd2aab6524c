# A moment's shortage in the proxy keeps a session from ever moving

**Found by:** a tester of the clients and the proxy.

**Cases:** `clients/passing-shortage-dooms-a-session`

**How it showed:** Others' large requests filled the proxy's `--memory` for a few seconds, while three sessions each prepared 50 kB of statements. Later the memory was free, and they had run `DISCARD ALL`. Yet a node's orderly stop ended its sessions among them with `57P01`. The proxy had logged a warning.

**Cause:** Read, and not proved by a patch. `State::apply` in `crates/proxy/src/session/state.rs` drops all of a session's entries if there is no room, and nothing asks the node for them again.

**Fix:** Open, and not yet tried. The node could send the whole state once there is room. Or kept requests could be given up before any state is.

**Test:** `tests/cases/clients/passing-shortage-dooms-a-session`, which is expected to fail.
