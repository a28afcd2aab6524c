# A patient quorum

## The problem

A batch asked the members that had been quickest, and after 2 ms all. Between machines or under load an answer takes longer than that, so nearly every batch asked everyone: 15 questions among sixteen nodes, where rule 4 needs 7.

## Options

`commit/quorum/tests.rs` drives the shipped `Quorum` among sixteen nodes, with answers that take a round trip and up to a quarter more. The first two options are planted bugs there.

| Option | Questions for each batch at 2.5 ms | Longest wait at 4 ms, as seven members fall silent one by one |
| --- | --- | --- |
| All after 2 ms, as in 0.8.0 | 15 | Not measured |
| All after twice the usual time | Not measured | Over 10 ms |
| **The same, with one spare member** | 8 | At most 5 ms, as with none silent |

A spare on every batch would double the questions of three nodes on one machine, where the old rule already asks one. So both changes begin only once answers usually take over 1.5 ms. Below that it is still 7 questions.

The first version took the next member in line as the spare. A silent member stays next in line, because the rest have answered even less lately. So the spare is now one that owes no answer.

If two asked members fall silent at once, one batch waits twice the usual time before it asks the rest, where it waited 2 ms.

## On real processes

Sixteen nodes were 4 ms apart, and three clients of one node made 40 and then 120 payments a second. Each further commit cost that node 12.8 packets to its peers before, and 6.7 after.
That is one run each, of development builds on four cores that were full, where a batch may hold several commits. The second build also has [the state machine](commit-machine.md), which by itself asks as the first did. Rates were not measured.
