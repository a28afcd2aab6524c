# A step of a migration that an enum had been through already was refused

**Found by.** Tests of the drivers.

**Cases.** `repeated-enum-migration-is-refused`

**How it showed.** `ADD VALUE IF NOT EXISTS 'held' BEFORE 'paid'` got `22023` once `paid` had been renamed. `SET SCHEMA` to the enum's own schema got `42710`.

**Cause.** The neighbour was looked for before the label itself, and the enum's name was found taken by the enum.

**Fix.** An existing label is noticed first, and a move to the same schema does nothing.

**Test.** `crates/sql/tests/scripts/enums_and_schemas.sql`, from "A step that has been done already".

**Cost.** None.
