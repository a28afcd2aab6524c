# A row was read by a later layout of its type

**Found by.** Testing.

**Cases.** `routines/crash_argument_outlives_its_type.sql`, `suspects/wrong_held_cursor_shifts_fields.sql`

**How it showed.** A function read another field of its argument, or ended the session. A held cursor sent a dropped field.

**Cause.** Neither an argument that was already computed nor a held cursor's rows followed `ALTER TYPE`.

**Fix.** A held cursor refits its rows as it sends them. An outdated argument, or a field of an outdated result, gets `0A000`.

**Test.** sql `scripts::reshaped_rows`.

**Cost.** In a transaction with DDL, each call checks the rows among its arguments.
