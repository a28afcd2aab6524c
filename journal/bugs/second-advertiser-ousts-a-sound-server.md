# A block server with a running one's address had that one drained

**Found by.** Tests of suspects from reading the code.

**Cases.** `suspects/second-advertiser-ousts-a-sound-server`

**How it showed.** A new server was given another's `--advertise`. The sound one was told to delete its folder, and nodes could reach only two of the three that were shown as in sync.

**Cause.** Another folder at a known address was taken for a replaced disk.

**Fix.** Such a server first dials that address. It answers nobody yet, so it exits if anyone does.

**Test.** storage `slices::folders::a_server_that_advertises_a_running_ones_address_is_refused`.

**Cost.** A start on a replaced disk takes half a second longer.
