# A forwarded transaction's long reply aborted its node

**Found by.** The audit of 0.6.0.

**Cases.** `later/long-errand-reply-kills-its-home`

**How it showed.** A pipeline read a hot row, and then got or created six files of 6 MB that existed already. The hot row's node aborted.

**Cause.** A statement that may write keeps its last row in the buffer, so the flush that declined long replies never came. The other check of the length applied only once
something was written. The reply passed 64 MiB, and the sender asserted that no message does.

**Fix.** The length is checked after every statement. And no length of a message is an error any more: one that is too long for a frame is cut into several.
Checking each kind of message instead would have left the next kind to abort a node, as the list of sessions once did.

**Test.** sql `errands::a_long_reply_is_declined_though_nothing_was_written`, and wire `a_message_that_no_frame_can_hold_arrives_whole`.

**Cost.** None.
