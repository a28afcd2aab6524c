# A handler swallows an outage

**Found by:** tests of suspected faults.

**Cases:** `suspects/handler-swallows-an-outage`.

**How it shows:** While a block server was down, a function with `WHEN OTHERS` returned its default limit, and payments over the real limit committed.

**Cause:** Every `40001` counted as a conflict with another transaction, which a handler may catch.

**Fix:** A conflict is marked where it is made, by `SqlError::conflict`. Any other `40001` of Baton's is a fault, which no handler catches, even by name. For the same reason `OTHERS` now lets Baton's limits and a lack of memory pass.
The mark is never sent, so errors keep their encoding.

**Tests:** sessions `handlers::no_handler_catches_an_outage`, `handlers::only_a_handler_that_names_it_catches_a_limit`.

**Cost:** A block that should catch one of Baton's own limits must name it.
