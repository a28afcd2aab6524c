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

## What each change gains

These are single runs of `scripts/applications/run.py --targets direct --seconds 7`, on 32 quiet cores with release builds. Each cell has transactions a second, and blocks sent for each. The data was right in all. The variants are the ledger with one change each. The first two rows' builds lack other work of this release, such as cheaper defaults, so the step to the third row is not the footprints' alone.

| | `ledger` | Locks with `ANY` | Finds its accounts by a join | As query strings |
| --- | --- | --- | --- | --- |
| Before | 2,678, 3.6 | 1,086, 12.3 | 1,158, 10.5 | 669, 7.5 |
| Strings, departures, remembered routes and lists of keys | Not run | 2,969, 4.7 | Not run | Not run |
| Then footprints that follow arrays and sorted keys | 2,750, 3.0 | 3,437, 2.9 | 4,086, 2.1 | 2,915, 3.1 |
| Then direct clients' writes go to the [host](gathering.md) | 6,370, 0.02 | 6,434, 0.00 | Not run | 5,662, 0.01 |

So no way of writing the call is slower than the plain one. `wholesale` was forwarded before, and made 5,056, then 4,609, and 4,256 with a host for its writes, which its trial gave up. With reads sent there too it kept its host, and made 5,336. So they are. `api` never gathered.

**Sending to the host is off by default.** In two more runs each, it took `ledger` from 0.8.0's 2,373 and 2,588 to 5,343 and 5,696, and `wholesale` from 4,894 and 4,941 to 4,753 and 5,333. But Ferrowing's pipelines, from 384 direct clients on three nodes, fell from 38,000 a second to 26,000 for the six seconds of a trial, in both of two runs. Its function fell from 35,000 to 24,000, and stayed there. A kill of the first node then cost it 440 ms, against 185. The trial began with the load, so it probably had only a cold start to beat. That build lacked the host's later rule that it must win by a margin, so this should be timed again.

**Footprints stay.** We expected departures to replace them. But a departure knows only one leaf, and a footprint fetches all of them before the first lock.

**Not counted:** instructions. A statement that names all its rows by their keys is not followed.

## Other things that kept a call at home

A guest declined a transaction's advisory locks, `currval`, `txid_current` and a local custom setting, though each ends with the transaction or means the same anywhere. Parameters of users' types, texts that no session had parsed before, 17 statements and a reply of over 1 KiB kept it at home too. None was measured. `SET LOCAL`, `SAVEPOINT` and SQL's `PREPARE` still do, and `baton_unforwarded` says so. So do advisory locks, [which a second run would meet](bugs/second-run-meets-its-own-lock.md).

## The first convoy

3,000 clients that begin at once to call a locking function, at 2,000 a second on six nodes, waited up to 8.7 and 12.3 s before, and 3.8 and 5.5 s with all of this, the host and the links' new pace. Their books were not checked.

We then let only four calls of a statement run until its footprint was learnt, and had the rest wait for up to 1 s. That gave 4.0 s, and the simulated test of 2,000 clients that never pause still passed 5 s. So the queue does not come from calls without a footprint alone, and the limit was not kept. [The bug](bugs/first-queues-pass-five-seconds.md) stays open.

A footprint now outlasts its plan, and a replaced routine's statements take over the guesses of their forerunners. No run has timed that.
