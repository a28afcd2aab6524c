# A failed commit hid a `FETCH`, and the cursor had moved

**Found by.** The audit of 0.6.0.

**Cases.** `later/failed-commit-hides-a-fetch`

**How it showed.** A pipeline wrote and then fetched from a held cursor. The commit's error stood in place of the rows, and the client never got them. In the same way
a session kept an advisory lock that it had not been told of, a `PREPARE` took its name, and a `CLOSE` closed its cursor.

**Cause.** Replies were taken back in two ways, and only the one for a failed round trip undid what their requests had done.

**Fix.** Both go back to a mark through one list of undo entries. A session ends if it has taken or released a session-level advisory lock since the mark.
Before, a failed round trip ended any session that merely held one. A held cursor also goes back if `40001` stops a long `FETCH` midway.
Letting such replies stand, as PostgreSQL does, was set aside: some drivers would take them for the success of the commit.

**Test.** sql `failed_commits`, and `endings::a_held_cursor_goes_back_if_its_transaction_is_aborted_during_a_long_fetch`.

**Cost.** None.
