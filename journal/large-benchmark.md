# A benchmark of billions of rows

Three things kept `baton bench` from 2 TB. Its ledger started empty, which needs a third of the reads of a grown one. Its books held two
numbers for each account, twice, or 60 GB. And loading by SQL logs every byte, which would take over two hours through one storage link.

## The history

Entry `r * accounts + n` is account n's payment in round r. So an account's entries lie in different leaves, as in a ledger that has grown, and the
n-th entry of both the ledger and its index follows from n. Payees are a rotation of payers, so all balances stay zero.

The SQL load now gives shipments their IDs and a fixed time. Otherwise no generated database could dump the same.

## The books

| Option | Verdict |
| --- | --- |
| A weighted sum for each range of keys | Takes no memory, but can't name the account, nor leave out one whose commit is in doubt. Not built. |
| Keep what is not zero, exactly | Chosen. It is as strict as before, and adds the number of accounts and the states of new shipments. |

Ten minutes at 60,000 a second should touch some 35 million accounts, or about 1 GB of books. That is arithmetic. Grouping by `CASE WHEN balance <> 0 THEN id END`
gives a range's totals and its changed rows in one scan, where shipments took two.

Running balances must form a chain. Keeping each account's loose ends would double the memory, so the books' own steps are subtracted as
they go, and only reports that arrive out of order leave anything behind. The function refuses by raising an error. If it returned a refusal, the outcome
`committed` would not say whether a payment was made. A refusal is checked against every balance that the account held in the run, and not
against the time at which it held it.

On PostgreSQL 18, four broken functions each failed the books: a looser limit, a tighter one, a stored balance that was off by one, and no `FOR UPDATE`.

## The generator

It must not know how roles, definitions and sequences are stored, so a node in the same process creates the empty tables by SQL, and a backup gives their
blocks. Packed trees then replace the four empty ones. The template is all that several machines would have to share.

A uniform fill of 69% in the index would flatter the load, since no leaf would split for a long time. So leaf sizes repeat every 64 leaves, with the spread
that random inserts leave.

The roofline is the disk. On four cores of a busy machine, at `97b7d26`, alternating with `dd` of 8 MiB direct writes:

| | First run | Second run |
| --- | --- | --- |
| 4 million accounts with ten entries each, 5.35 GB | 8.4 s, 0.64 GB/s | 7.8 s, 0.69 GB/s |
| `dd` | 1.0 GB/s | 1.0 GB/s |
| Processor time | 21.9 s | 21.4 s |
| Peak memory | 260 MB | 249 MB |

One core builds about 250 MB/s, so a one-core server would make 20 GB in 80 s. The encoders were not tuned.

An account takes 1.34 KB, where the plan had 1.05, mostly for the room in the index. With the longer keys of a large database it is 1.41 KB by
arithmetic, so 2 TB is 1.4 billion accounts and not 1.9.

`Seed` kept the whole table of versions, 2 GB at 2 TB. It now takes its batches in order and writes the table's pages as they fill.
