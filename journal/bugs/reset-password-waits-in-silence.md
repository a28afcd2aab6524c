# `baton reset-password` waited without end behind an open `CREATE ROLE`

**Found by.** Reading the leads about the operator's tools.

**Cases.** None.

**How it showed.** The command said nothing for as long as a transaction that had changed a role stayed open. If it was interrupted, the reset still took effect later.

**Cause.** Roles and schemas are one record, whose lock a superuser's change holds until its transaction ends. The reset had no limit on its wait.

**Fix.** Each node waits 10 s, and then says what is in the way. It ends nobody's transaction, since that may be a migration's.

**Test.** `roles::a_reset_of_the_password_names_the_open_transaction_that_it_cannot_pass`.

**Cost.** None.
