# Hot rows under overload

A row's open additions now overflow their cell into [sheets](../docs/internals/hot-rows.md#sheets).

## The problem and its roofline

On sixteen machines, `baton bench --hot-account` held 8,000 transactions a second, and fell to 4,600 when offered 30,000. Six in ten of those add to one row.
A cell has room for about 250 additions, and each stays for its holder's flush, the answer, the rest of its transaction, its commit and its ending. That was about 50 ms, which allows 5,000 additions a second. 30,000 transactions need 18,000, and so about 1,000 places, or one for each of the 9,000 connections under overload.

With no cap, the limit is the home's latch on the leaf. So an addition's cost there must not grow with the number that are open, or more load would again mean less work.

## Options

Only the last was built.

| Option | Verdict |
| --- | --- |
| A shorter form of each entry | It gives about 1,000 places, and each post costs four times as much. |
| A node's waiting transactions post one sum, and commit as one record | It needs no new format. But they share their fate and their bounds, two hot rows tie their groups together, and it does nothing for a reservable column whose transaction goes on. |
| A node holds an allowance in the cell, and keeps its additions in its own blocks | It would also save the post's two round trips. Every reader and locker would depend on those blocks, and on their recovery. |
| Make a tail's hot addition last, or wait for room before fetching | It ends the fall, but not the cap. |
| Put the additions in version blocks | Those expire, and may be lost. A committed addition may stay unfolded for ever. |
| **Sheets in the tree's overflow, with a bit for each addition in the cell** | Chosen. A cell that is read whole looks as it did, so no rule changes. |

Three things keep an addition's cost from growing with the crowd. A digest of each sheet admits it without a look at the sheet's list. The row is folded about 16 times while its additions all end, and not at every sixteenth ending. And a cell's sheets are found from its heading, with no parse.

## What each change gains by itself

**Sheets,** on 3ea2afb2 with nothing else unless a row says so. Each figure is one run. The simulated ones differ only in whether a sheet may be written.

| Load | Without | With |
| --- | --- | --- |
| Sixteen machines, `--hot-account`, offered 30,000 | 4,600 a second, with waits of 29 s (bb4ed197, on other machines) | **30,268,** with a p50 of 98 ms, a p99 of 508 ms, and 2.8 s at worst |
| The same, offered 8,000 | Held, with a p50 of 47 ms (the same) | Held, with a p50 of 53 ms |
| Three nodes on four busy cores, round trips of 41 ms, `--hot-account`, 600 connections | 1,496 a second | 1,389 |
| The same, with 2,400 | 978 | **2,702** |
| One node, `--hot-account --stepwise --reservable`, 800 connections (with 826caf86) | 1,492 | 1,699 |
| The same, with 3,000 | 994 | **3,221** |
| Simulated, with round trips of 7 ms: 300 clients whose fee comes first | 2,864 | 2,864 |
| Then 1,200 | 3,114 | **13,360** |
| Then 300 again | 3,324 | 3,840 |

On one machine, 1,200 clients made 173 additions to one row for each round trip, and as many to eight rows. It had been 71.

**Planning ahead without a wait.** In `peaks/brief-ddl-makes-additions-a-convoy`, on busy cores, 71 of 1,000 payments a second were made after the migration, and one waited 15.4 s. It is now 1,074, and the backlog was gone 2 s after the commit. That is one run each, and the second has all of this entry's changes up to 826caf86.
The migration itself took 4 s in both, where it sleeps for 0.6. That was [another bug](bugs/ddl-outwaits-users-in-turn.md).

**Additions that leave the leaf at its home.** 800 simulated clients add to one row over links of 4 to 12 ms, and it is locked for 100 ms three times. These are their longest waits.

| | Seeds | Seconds |
| --- | --- | --- |
| As it was | 8 | 1.54 to 2.23 |
| With sheets | 6 | 0.77 to 1.91 |
| And no addition moves a line or fetches the leaf for want of one, and a locker puts up its sign before it reads sheets | 58 | 0.60 to 1.65, and 0.89 in the median |

Those last three were measured only together.

**A post's age** and **finding sheets from the heading** have no measured gain in rate. Before the latter, parsing was half of the 32 µs that the code of additions took for each on a busy machine, and each post and its ending parsed the cell three times. They now do so once.

## Wrong guesses

- **That keeping the leaf for 64 ms would let a locker read the sheets.** On a slow network that takes three fetches in turn, and the locker needed up to three tries, 550 ms in all. Its sign now goes up first.
- **That only the home needs the digest.** A lone node has no homes, and its additions visit the leaf. Each looked up the standing of every open one, as the stack of a slow test showed.
- **That a home hears of every ending.** It keeps them in a table with one place for each ID. In one test, nearly all of one node's additions stayed in their sheets, most likely because another node's IDs took the same places. A row with sheets now gets a round of questions half a second after a fold.
- **That six times the clients would make six times the additions.** In the simulator they make 4.9 times, and ten times the clients make 7.7. Both crowds take 8 ms longer for each addition than 150 clients do. That was not traced.
- **That a fold always ends.** A setting in a sheet may have to wait for room, and a locker with an open setting of its own then called the fold until its stack overflowed. One random seed of about 100 showed it. That locker now asks for a sheet, and gets `40P01` if none helps.

## What stands in the way now

- **The home's pin.** A later run, with the faster commit and a publication left over, was offered 30,000 and served only 23,216. It made about 29,000 for six seconds, but 4,000 to 12,000 in its first three and its last four, and waits reached 15 s. So more load can still mean less work. That run had 826caf86, whose posts parse the cell three times.
  By reading, and not traced: the posts of all six workers take turns at one pin, the others spin meanwhile, and each turn scans the block's whole list of waiters, which then has thousands.
  Only 256 of a row's posts now queue for the leaf. With that and the cheaper posts, one run served 19,200, where three without them served 16,900 to 23,000, so no gain is shown. The full cure is to admit all waiting posts under one pin, with one parse.
- **The home's processor.** In the first run, the busiest node's workers were at work for 4.2 of their 6 cores, against 1.7 in the median, and a transaction waited 25 ms for answers. Each addition is three messages, a task and a logged change there. Senders could put the posts and the endings of one turn into one message, and the home make them under one pin.
- **A post follows its pipeline's fetches,** and the next post follows it. Each takes two round trips.
- **A reader of a row with sheets** needs two or three more fetches in turn, and asks about every open addition.
- **[The first queue](bugs/first-queues-pass-five-seconds.md)** of clients that lock their rows is as it was. Nothing here was aimed at it.
