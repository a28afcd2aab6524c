# A parameter had one value by `Bind` and another by `EXECUTE`

**Found by:** an audit of 0.8.0, in which it is new.

**Cases:** `audited/shared-parameter-is-still-rounded`

**How it showed:** `SET billed = $1, exact = $1` stored 0.00 in `exact` for 0.0049, where `billed` was of a domain over `numeric(12, 2)`. It took SQL's `EXECUTE`, a new plan after a migration, or a domain over `interval day`. With no domain, `SET a_real = $1, a_numeric = $1` rounded too, in every release.

**Cause:** [The first fix](shared-parameter-is-rounded.md) let a parameter have a domain that only some of its uses obeyed. So its value depended on whether anything had applied that domain before the plan ran. And `SET` converted each value before it read the next, which thus saw the first column's type.

**Fix:** As in PostgreSQL 15, a parameter has one type, with its domain, and every use obeys it. Two inferences that differ give `42P08`, also for a domain and its base type. `SET` reads all its values before it converts any, and an `INSERT` converts each row of `VALUES` before it reads the next.
A new plan keeps the parameters' domains, and adds none. They [move with it](moved-statement-rounds-its-parameter.md).

**Test:** sql `parameters::a_parameter_has_one_value_on_every_route` and `a_migration_neither_gives_a_parameter_a_domain_nor_takes_it`.

**Cost:** Some statements that earlier releases took are refused, as by PostgreSQL. A cast on each use, as in `$1::numeric`, mends them.
