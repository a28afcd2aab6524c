# pgJDBC's `{? = call f(?)}` got `42883`

**Found by.** Tests of sessions, as a lead.

**Cases.** None. The tests below have the statements.

**How it showed.** A `CallableStatement` found no function.

**Cause.** The driver sends the place of the result as one more argument, a parameter of type `void`. PostgreSQL leaves that out of the call.

**Fix.** The binder does the same.

**Test.** `parameters::a_void_parameter_is_no_argument`.

**Cost.** None.
