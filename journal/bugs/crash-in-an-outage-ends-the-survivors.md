# A node's crash during an outage of a slice ended the survivors' lives

**Found by.** Tests of block servers.

**Cases.** `block-servers/crash-in-an-outage-ends-the-survivors`

**How it showed.** A block server was down, and then the home of some errands died. Both other nodes dropped all their sessions.

**Cause.** The dead home's receipts lay in the absent slice, and `send_errand` ended the life on any error.

**Fix.** The origin reads the receipt again until the slice is back. Its outcome stays unknown meanwhile.

**Test.** stories `errands::an_origin_keeps_its_life_while_a_dead_homes_receipt_is_out_of_reach`.

**Cost.** The clients whose errands were under way wait for the whole outage.
