# JDBC could not call a procedure with an output

**Found by.** Testing.

**Cases.** `applications/jdbc-cannot-call-with-an-output`

**How it showed.** `CallableStatement` got `42883` for `pay(integer, void)`.

**Cause.** The driver declares an output as `void`, which was taken for its type.

**Fix.** In a `CALL`, such a parameter gets its type from the procedure.

**Test.** sql `declared_types::a_procedures_output_may_be_declared_void`.

**Cost.** None.
