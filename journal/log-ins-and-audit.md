# Log-in rules and the audit log

0.8.0 let anybody try any password from anywhere, as fast as it could, and logged no log-in, denial, read or write.

## Whose word counts

A node could not tell a proxy from a client that says it is one, so a client's address and certificate behind a proxy were only claims.

| Option | For | Against |
| --- | --- | --- |
| Rules on the proxy as well | Nodes trust nobody | Two files to keep alike. The proxy knows no groups, and can't log anybody in by certificate. |
| Give the proxy the cluster's secret | Simple | An application's machine could read all storage. |
| **The proxy shows its certificate, which `--proxy-certs` lists already** | One file of rules, and no new secret | That key now opens every role that a `cert` rule admits. |

The proxy shows it only on connections for log-ins. An RSA signature for each resumed session would lengthen a failover. The rules are a file and not a table,
so an operator who has locked everybody out can mend them, and nothing waits for a level.

A listed proxy's key still opens every `cert` role. The proxy could pass on the client's chain, but a chain is public, and the client's proof of its key holds only for its own connection. To bind a proxy to some roles would take a new option.

## The brake

A sleep after a wrong password stops nobody: a guesser hangs up when no quick success comes, or opens more connections. A lock on the account lets anybody lock it.
So a wrong password adds a debt, and no password is looked at while that is too high. In the simulated test, 200 guessers together get about 70 tries in the first minute.
A right password forgives nothing, or a busy application would clear the debt of a guesser beside it. Debts are kept in 65,536 places by a keyed hash, so a flood of names can't push one out.

All clients of an unlisted proxy share its address, and a guesser among them would slow the rest. Their claimed addresses can't be the key, since those can be made up. So a claimed address gets a debt of its own only once it has logged in.

To spare every address that has lately succeeded would let a guesser there try without limit, since a log-in can't be judged without telling its sender. So what is spared is a kind of log-in: its address, startup parameters and certificate.
Each kind that has succeeded has its own debt, and together they get four wrong passwords a second. Those who look just like the guesser, as when half of a pool has an old password, wait in order of arrival.

## The audit log

The ordinary log drops lines without a word, and the log-ins after a failover would crowd out its recovery. So the audit log has its own file and thread, and counts what it loses.
To make each statement wait for the file would put a second disk into every commit.

A session's own node writes the entry, also for forwarded work. The guest knows no client, and to send that along would cost every errand.
At first only the client's own statements were entered. But the body of a `DO` is a constant, so a role could read any of its tables and leave only `DO $1`. Now each query within code adds the tables that it names.

A resumed session's settings come from its client, who could leave `log_statement` out. So the level that the operator has set is read from the directory whenever a session enters a node, and no setting lowers it.
PostgreSQL's `mod` passes over `SELECT pay(...)`, which is a common form of payment. Here the plan says whether a query may write.
