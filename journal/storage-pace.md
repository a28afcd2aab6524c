# What held storage back

## The questions

Four cores are full at 3,200 a second, so they can't tell a stall from a lack of processor time. On 32 cores, with 3 ms on every link between servers:
what do transactions wait for when the caches hold a seventh of the data, and why does the rate slump half a minute into a run?

The 32 cores showed neither: 13,400 and 17,000 a second with small caches, and no slump in 55 s of uniform keys. The relay that adds the delay was the limit.
So the question for separate machines is: which queue is full there, in storage's server, on its link, or in the nodes?

Those machines had a quick disk, and the log never neared its bound. The second question for them: with a disk that takes 1 ms over each write, which gives the 6,500 blocks
a second of [an earlier day](placement.md#the-log-of-the-hub), do the 3,500 a second and both slumps appear, and does each change remove them?
