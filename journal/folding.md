# What skew costs, and folding in any order

## The question for separate machines

Sixteen machines made 63,600 a second with [additions](additions.md), and 109,000 with uniform keys. On 32 cores the gap is small, since round trips there don't stretch.
Do the slow transactions wait for room in the hottest row's cell, for look-ups' questions, or for loans of the ledger's newest leaves? And how long is a round trip under that load?
