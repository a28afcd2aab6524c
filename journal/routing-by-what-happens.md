# Routing by what happens

## The problem

A transaction was forwarded only if its keys could be guessed from its parameters. A ledger's call lost that by locking with `id = ANY (accounts)`, by having its fee accounts among the wallets, so that sorting moved them, or by being sent as a query string. Each cost two thirds of the rate or more. Such calls were missing from the planner's sample too, so their leaves had no home to go to.

The roofline is the same call with keys that can be guessed.

## Options

| Option | Verdict |
| --- | --- |
| Turn a query string's constants into parameters, and forward it as a pipeline | Not built. A constant's type and a parameter's differ, and so would results. |
| Plan a query string ahead, and send its text | Chosen. It is planned on both nodes, but has the keys, tail and gathering of any batch, and its own code for additions is gone. |
| Roll back at the first row whose leaf has a home elsewhere, every time | A ledger's call has by then drawn a sequence's value, inserted a row and fetched a leaf of its unique index. So the route is remembered. |
| Remember a route for each value of each argument | Not built. It would help only keys that a query finds and whose homes differ, and those depart. |
| Remember the home that nearly all of a statement's last runs have needed | Chosen. The home tells which leaves an errand has locked, so a wrong route corrects itself. |
| Hand a departing transaction's marks to its home | Not built. It would spread the needless `40001` of [a second run](bugs/second-run-misses-a-row-it-saw.md). One that has waited stays. |
| Undo to a savepoint, so that an ID which the client was shown survives | Not built. It would fetch the leaves of all posts back. Such a run stays, and the next is sent at once. |
