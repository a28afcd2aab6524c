# Recovery never tried a failed read again

**Found by:** testing. The failed read of a log was a lead.

**Cases:** `storage/passing-read-error-pins-the-journal`

**How it showed:** After one `EIO` during a replay, the dead log was never retired, and the journal kept every later append. After an `EIO` on the
journal, every survivor refused log-ins until the next view.

**Cause:** Each block was replayed once, and each log read once, for each view.

**Fix:** Both are tried again every second. While a log can't be read, the masters refuse what needs it, and go on waiting for it. A replay that has a
newer past image no longer needs to read the stored block.

**Test:** The two `cannot_be_read_for_a_while` stories in `crates/sim/tests/stories/damage.rs`. The planted bug `recovery-never-reads-again` is the
old behaviour. The past image has `a_replay_from_a_past_image_needs_no_readable_block`.

**Cost:** None.
