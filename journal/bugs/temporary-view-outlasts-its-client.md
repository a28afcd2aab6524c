# A dead client's temporary objects stay for a minute

**Found by.** Tests of the clients.

**Cases.** `drivers/temporary-view-outlasts-its-client`

**How it showed.** A proxied client closed without a `Terminate`, and its temporary view still refused a migration 8 s later.

**Cause.** The proxy only closed its connection to the node, which can't tell that from a session that is to be resumed.

**Fix.** The proxy says goodbye for an idle client that has gone. It doesn't for one that is owed replies, since a node lets the statement before a goodbye run on. That client's objects still stay for a minute.

**Test.** `crates/proxy/tests/proxied/between.rs`: `an_idle_client_that_hangs_up_is_not_taken_to_be_moving`.

**Cost.** None.
