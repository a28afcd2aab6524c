# A leaving node took any `SELECT` without `FROM` for a pool's reset

**Found by.** The design of functions, by reading.

**How it showed.** A draining node went on running `SELECT nextval('s')`, and could then hang up without an error. With user functions it would have done so with `SELECT pay(...)`.

**Cause.** Only the lack of a `FROM` was looked at, though a target may call a function or hold a subquery.

**Fix.** A reset selects only constants, `set_config` and the functions that release advisory locks, and has no other clause.

**Test.** sql `lives::a_drain_takes_no_call_of_any_other_function_for_a_reset`.

**Cost.** None.
