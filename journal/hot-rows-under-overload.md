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
