# A new secret showed which users exist

**Found by.** Testing.

**Cases.** `suspects/new-secret-tells-unknown-names`

**How it showed.** The salt for an unknown name changed with the cluster's secret, and a role's didn't.

**Cause.** The key for made-up salts was derived from the secret.

**Fix.** From level 2 on, the first log-in stores that key in the catalog, and all later ones use it. It starts as the key that 0.7.0 derives, so an upgrade changes no salt.

**Test.** pgwire `salts::an_unknown_users_salt_outlasts_the_secret`, and sql `rights::the_database_keeps_its_first_key_for_made_up_salts`.

**Cost.** One new record, which each life reads once.
