# A forwarded pipeline's statements share one timeout

**Found by:** tests of crowds.

**Cases:** `crowds/forwarded-pipeline-shares-one-timeout`.

**How it shows:** Sixteen statements that each took a tenth of their `statement_timeout` got `57014` if they were forwarded.

**Cause:** The guest gave each statement an eighth of the timeout, while the origin timed the whole errand as one statement.

**Fix:** The guest declines once the errand has taken half of the timeout. The origin then runs it, and times each statement.

**Tests:** sessions `stopped_errands::the_statements_of_an_errand_share_no_timeout`.

**Cost:** None.
