# A routine's variable waited for a change of its type

**Found by.** Testing.

**Cases.** `routines/caller-waits-for-a-new-label`

**How it showed.** An insert waited for an open `ALTER TYPE ... ADD VALUE` if its trigger had a variable of that enum, and the reverse.

**Cause.** Compiling a body locked the type as a new column would.

**Fix.** Only a type that a stored definition refers to is pinned.

**Test.** sql `declared_types::a_variable_and_a_new_label_of_its_type_do_not_wait_for_each_other`.

**Cost.** None.
