# Sparing a slow node

## The problem

On sixteen machines, one node whose host took five of its eight cores [made everybody's transactions twice as long](sixteen-machines.md#the-second-run). Taking its sessions did not help. It still mastered a sixteenth of the blocks, and was the home of a sixteenth of the hot leaves. The roofline is a cluster without that node.

## Options

| Option | What it gave, or why not |
| --- | --- |
| It leaves, as a sick node does | Not built. That closes its direct sessions and empties its cache, and on those machines the trouble went from node to node within a minute. |
| It stays, with no buckets, homes or sessions | Chosen. A wrong verdict costs a handover, and no client notices. |
| Judge by its transactions' times, as shares do | Not built. Once its sessions have gone, nothing shows whether it is still slow. |
| Judge by its own round trips | It never found a node that ran 24 ms in every 60. That node sends its probes only while it runs, and their echoes are back before it stops. |
| Judge by the others' round trips to it | Chosen. Over half of the members must agree. |
| Store the verdict in the view | Not built. Every member gets the planner's advice within a period, so all deal the buckets alike, and the view's format stays. |

## What each part gains

These are simulated: eight nodes with links of 1.75 ms each way, 400,000 accounts, and 160 clients that each send a pipelined payment every 150 ms. Two nodes send all their packets 30 ms late. Cells have the mean time of a payment on the other six, in milliseconds, for two seeds. It was 29 to 33 before.

| | The two have no clients, as behind a proxy | They keep their direct clients | Those clients |
| --- | --- | --- | --- |
| Nothing is spared | 113 and 101 | 157 and 187 | 248 and 312 |
| Only their homes | 66 and 53 | 132 and 106 | 277 and 202 |
| Only their buckets | 69 and 59 | 83 and 89 | 134 and 129 |
| **Both** | **32 and 32** | **47 and 44** | **115 and 109** |

In the last three rows, all of their direct clients' payments are forwarded. Those errands then fetched hot leaves from their homes, as if they had come for them. They now post to them. With 20,000 accounts and 80 clients, that took the others' mean from 42 and 58 ms to 36 and 47, where it was 28 before.

**It did far less in a harsher set-up:** 20,000 accounts, so that all leaves are hot, links that vary between 1.25 and 3.75 ms, and two nodes that ran 36 ms in every 90. Payments took 82 to 95 ms before. They then took 195, 197 and 173 with nothing spared, and 167, 197 and 153 with it. In the second seed nobody was spared, probably since the round trips were hardly twice the others'. What else waited for those nodes was not traced.

## A prompt verdict

The verdict [came after 3 to 4 s](bugs/spared-node-still-slows-the-others.md), where it should take one. These are the others' times from 5 to 7 s after two nodes became slow, over their times before, in the test's set-up of 20,000 accounts and 80 clients.

| | Seeds | Median | Worst |
| --- | --- | --- | --- |
| Before | 9 | 1.19 | 2.48 |
| The same, on a later commit (1bb3ecae) | 23 | 1.16 | 1.54 |
| The planner goes on, and late reports count for more | 16 | 1.23 | 2.09 |
| Also staggered sessions and smoothed rates | 20 | 1.21 | 1.43 |

The third row also had the shorter stays that were tried for [another bug](bugs/stuck-worker-delays-a-writer-twice.md), and dropped. The four changes were not measured one by one. The outliers are rare, so these few seeds only suggest that they are gone. The median is as it was.

Our first guess was that a spared node still held something that the others needed. It does only for about 2 s. With all links sound again and the two still spared, one run had 2 s at twice the usual time, in which lukewarm leaves lingered for one pipeline after another. That was not followed up.
