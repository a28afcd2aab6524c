# A cut-over missed rules, operators and the names of arguments

**Found by:** a test of the manual's list of what is compared.

**Cases:** none.

**How it showed:** `--finish` succeeded after the source had gained a rule, an aggregate, an operator, a range type or an extension, or after a function's arguments had swapped their names.

**Cause:** The outline of a schema had no line for them.

**Fix:** It has, but not for the parts of an extension. The manual lists what is still not compared.

**Tests:** `test_the_cut_over_notices_what_baton_lacks_and_renamed_arguments`.

**Cost:** Five more queries of the catalogs for each outline.
