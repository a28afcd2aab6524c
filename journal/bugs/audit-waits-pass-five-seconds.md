# Open: waits like the audit's pass 5 s when messages are slow

**Now.** With [lines](../lines.md), the audit passed on seeds 1 to 10, with three mirrors and 120 s each. Five ran at once on 32 cores, which they kept four fifths busy. The earlier code was not run beside them, and nor was a starved machine tried.
The simulated crowd with round trips of 12 ms still passed 5 s on 2 of 12 seeds, by up to 0.34 s. Its waiters are served in order, but a turn takes about 200 ms: the wait at a second row, two posts and the commit.
The rest of this page is about the queues that lines replaced.

**Found by.** The project's audit.

**Cases.** `tests/audit/storm.py --storage-servers 3 --seconds 120 --seed 1`

**How it showed.** At 38dea13, on a busy machine, 41 of 122,274 transactions waited over 5 s. Eight cores of its own did not cure that.
Nearly all were pipelines on one row, which about 45 clients want and which changes hands 15 to 30 times a second.

**Cause.** A build that traced each transaction's waits showed several.

1. A pipeline whose turn had come found that another of its leaves had left. It gave up its place and its claim to gather again, up to 64 times.
2. Each new head of a gate had to be overtaken four times before it became urgent.
3. A crowd that was let through a gate left it, and those who came back had lost their passes. They waited another round of the nodes.
4. So did the rest of a node's turn, when another node took the row in the middle of it.
5. An errand that came back undone, after 1.5 s or with its home's death, began again at the back.
6. The row's holder spent two fifths of its time in the queue for its next row, and a third behind others for the ledger's leaves.

**Fix.** Waiters became urgent sooner and kept their places, and the leader of a queue went first for its leaves. [Lines](../lines.md) have since replaced most of that. A first version let the leaders of a queue keep leaves that were on
their node already, which starved other nodes. Two of the old tests caught that. A test found [a needless deadlock](false-deadlock-beside-a-key-sharer.md).

**Cost.** Not measured here. In the simulated test below, fairness takes about 6% off the payments.

**A second attempt.** One run in four still failed, so the waits were traced again. The machine was slower by then: its host took 20 to 30% of the
eight cores' time, a round trip between nodes took 5 ms, and a run made a quarter of the transactions. The hottest row changed hands four times a second.

7. Its holder spent a third of its time in the queues of later rows, behind whole turns of other nodes. It now passes them with an express claim, which halved that.
8. It fetched five leaves one after another, at about 15 ms each. It now fetches those of a new row side by side, which saved at most a seventh of that time.
9. It spent a tenth of its time on the one leaf of all tables' cells, which `LOCK TABLE` of another table kept taking away. A busy cell now gets its own leaf, which saved two thirds of that.
10. An errand was sent back after 1.5 s even from a queue that moved. It thus lost its table lock, and then waited for a whole rewrite. It now stays.
11. Those who had waited for a rewrite reached their rows in no order. That wait now counts at the gate.
12. Cause 4 had come back for rows with sharers, and is [fixed again](false-deadlock-beside-a-key-sharer.md).

Homes for cooler leaves, fewer tries at gathering, and making every followed holder a leader did nothing that stood out from the noise, and were not kept.
The express claim is a new tag in a cell. It costs a logged write, and may move a row between nodes twice more. No cost was measured.

**What is left.** The audit still failed. Two traced runs had 14 and 8 stalls where the old code had 48 and 70, but the four runs of f1ce398 with three mirrors had 23 to 64,
so a gain for the whole audit is not shown. That difference was not traced. The machine's load varied, and f1ce398 also has other changes, and no longer makes those of cause 11 urgent.
The new code was never run on a quiet machine. A holder still needs about 100 ms on the busy one for its messages, 25 clients may queue for one row, and a rewrite adds
1 to 3 s to their waits. A wait is as long as its queue takes.

**Test.** `crates/transactions/tests/transactions/turns.rs` has causes 1 and 6, and a crowd like the audit's, which waited 6.8 s before.
Causes 2 to 4 have only that crowd. `time_spent_at_the_home_counts_in_the_queue_on_its_own_node` in `crates/sql/tests/sessions/errands.rs` has cause 5.
`streams_of_blockers_of_both_ranks_leave_turns_to_each_other_and_to_the_rest` in `crates/cache/tests/cache/transfers.rs` has the master's side of 6.
`turns.rs` also has causes 7, 11 and 12, and `table_locks.rs` beside it has 9. `hot_rows.rs` and `errands.rs` in `crates/sql/tests/sessions` have 8 and 10.
`nobody_waits_five_seconds_for_such_rows_while_messages_are_slow` in `turns.rs` is expected to fail.

## Every run

Each had 100 clients and eight cores to itself. Other work shared the disk, and kept the other 24 cores at a load of 10 to 160. No run broke any
other promise. None was made on fewer cores. The traced builds are 388f378 with parts of the fix.

| Code | Storage servers | Seed | Seconds | Transactions | Over 5 s | Longest, s |
| --- | --- | --- | --- | --- | --- | --- |
| 388f378 | 3 | 1 | 120 | 99,599 | **40** | 8, the limit |
| 388f378 | 1 | 1 | 120 | | **19** | |
| Traced, no fix | 1 | 1 | 50 | 57,361 | **4** | 5.5 |
| Traced: 1 in part, 2, and longer errands | 1 | 1 | 50 | 61,839 | 0 | 4.6 |
| Traced: 1, 2, and longer errands | 1 | 1 | 50 | 66,474 | 0 | 3.0 |
| The same | 3 | 1 | 70 | 74,348 | **5** | 5.2 |
| The same, to watch the processors | 3 | 1 | 25 | Not read | | |
| The same, with 5 and 6 | 3 | 1 | 40 | 44,082 | 0 | 3.7 |
| The same, but 6 for rows only | 3 | 1 | 40 | 35,912 | **3** | 5.7 |
| Traced: 1, 2, 5 and 6 | 3 | 1 | 40 | 45,991 | 0 | 2.9 |
| The same | 3 | 1 | 120 | 122,402 | 0 | 3.8 |
| The same, with a compiler on its cores towards the end | 3 | 2 | 120 | 120,375 | **25** | 7.3 |
| The change of 50df556, on 6124432 | 3 | 1 | 120 | 142,149 | 0 | 4.2 |
| | 3 | 2 | 120 | 154,533 | 0 | 3.4 |
| | 3 | 3 | 120 | 162,787 | 0 | 4.4 |
| | 3 | 4 | 120 | 139,841 | 0 | 4.0 |
| | 3 | 5 | 120 | 123,512 | 0 | 3.6 |
| | 1 | 1 | 120 | 183,705 | 0 | 2.7 |
| | 1 | 2 | 120 | 180,278 | 0 | 4.0 |
| | 1 | 3 | 120 | 213,019 | 0 | 2.8 |
| | 1 | 4 | 120 | 143,450 | 0 | 3.8 |
| | 1 | 5 | 120 | 182,514 | 0 | 3.9 |
| With the deadlock's fix | 3 | 1 | 120 | 136,177 | 0 | 3.3 |
| | 3 | 3 | 120 | 132,994 | **9** | 6.6 |
| | 1 | 2 | 120 | 159,164 | 0 | 3.4 |
| | 3 | 4 | 120 | 163,090 | 0 | 3.6 |

These are the second attempt's, on the slower machine. Here too no run broke another promise. One more never started, for a bug in the tracing.
The four others that were planned for f1ce398 were not made, since all had failed and the cores were needed for a fix.

| Code | Storage servers | Seed | Seconds | Transactions | Over 5 s | Longest, s |
| --- | --- | --- | --- | --- | --- | --- |
| d6201bc | 3 | 3 | 120 | 38,560 | **48** | 8, the limit |
| Traced, no fix | 3 | 3 | 120 | 32,887 | **70** | 8.0 |
| The same | 3 | 3 | 30 | 7,660 | **16** | 7.9 |
| Traced: 8 | 3 | 3 | 30 | 7,673 | **2** | 5.8 |
| The same, to watch the processors | 3 | 3 | 15 | 3,940 | **2** | 5.9 |
| 8, and more homes | 3 | 3 | 30 | 7,399 | **25** | 8, the limit |
| 8 and 9 | 3 | 3 | 30 | 8,576 | 0 | 4.5 |
| The same, with more homes and leaders, and less gathering | 3 | 3 | 30 | 8,856 | **19** | 7.7 |
| The same, with wider fetches in place of the homes | 3 | 3 | 30 | 9,715 | **20** | 7.6 |
| 8, 11 and 12 | 3 | 3 | 30 | 7,567 | **6** | 6.3 |
| The same, with 7 | 3 | 3 | 30 | 8,069 | **2** | 5.8 |
| All but 10 | 3 | 3 | 30 | 8,739 | **6** | 6.6 |
| The same, with more homes | 3 | 3 | 30 | 9,080 | 0 | 4.5 |
| The same, with more leaders instead | 3 | 3 | 30 | 8,831 | 0 | 4.4 |
| All but 10 | 3 | 3 | 120 | 35,822 | **14** | 5.9 |
| Traced: 7 to 12 | 3 | 3 | 120 | 32,777 | **8** | 8, the limit |
| f1ce398 | 1 | 1 | 120 | 48,805 | **1** | 5.3 |
| | 1 | 2 | 120 | 33,205 | **13** | 6.6 |
| | 3 | 1 | 120 | 30,769 | **64** | 8, the limit |
| | 3 | 2 | 120 | 34,181 | **37** | 8, the limit |
| | 3 | 3 | 120 | 34,760 | **23** | 6.4 |
| | 3 | 4 | 120 | 28,338 | **34** | 8, the limit |
