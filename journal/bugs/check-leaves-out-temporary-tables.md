# `baton check` left out temporary tables' indexes

**Found by:** a reading of the manual, which also said that it checks every index.

**Cases:** None.

**How it showed:** An index of a temporary table could disagree with its rows while the check passed.

**Cause:** Another session locks a temporary table in the strongest mode, so a check would have held up the table's own session.

**Fix:** The check sees and locks such a table as its own session does. It reads the definition before and after, and starts again if that has changed. After three such changes it passes the table over, like one that was made after the check began.

**Test:** sql `shared_check::a_temporary_table_is_checked_while_its_session_uses_it` and `a_temporary_table_that_is_replaced_during_its_check_is_no_problem`.

**Cost:** The check also reads those tables, on one node.
