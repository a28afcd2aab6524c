# The log showed a setting's value

**Found by.** Testing.

**Cases.** `suspects/log-shows-a-settings-value`

**How it showed.** `ALTER ROLE app SET app.api_key = hunter2key` was logged in full.

**Cause.** An outline hid only constants, and this value is written as a name.

**Fix.** It also hides the values after a setting's `=` or `TO`.

**Test.** syntax `outline::tests::a_settings_value_is_hidden_however_it_is_written`.

**Cost.** None.
