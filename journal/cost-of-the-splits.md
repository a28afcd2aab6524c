# What the splits and the first hot-row changes cost

234857e against aac200e, in turn, three runs each on a quiet machine of 32 cores, without link-time optimization. The load is `baton bench --accounts 2000000 -c 512 --duration 10 --discard 2` on `baton up --cache 2GiB`.
Cells have thousands a second, run by run. The books were correct in all.

| Load | 234857e | aac200e |
| --- | --- | --- |
| One node, pipelines | 81.4, 81.9, 90.6 | 79.8, 84.4, 82.3 |
| One node, statement by statement | 19.9, 19.1, 20.9 | 37.0, 40.2, 36.8 |
| Three nodes, pipelines | 61.4, 64.7, 66.5 | 60.9, 61.2, 65.4 |
| Three nodes, statement by statement | 15.9, 16.5, 16.2 | 17.2, 17.5, 16.8 |
| Longest wait through a `kill -9`, 64 clients offering 10,000 a second | 36, 35, 33 ms | 48, 48, 53 ms |
| The p99 of those runs | 4.7, 4.8, 4.2 ms | 7.6, 6.5, 7.1 ms |

Pipelines on three nodes were slower in each pair, by 1 to 5%, and the wait through a kill is about 15 ms longer. Neither has been traced. For the wait, the suspects are the key exchange, which a new connection now needs,
and the wider window of the background replay, which competes with clients.

## A search for the commit

`baton bench failover --accounts 2000000 --rate 10000 --cache 2GiB --faults kill --repeat 3 --warmup 4 --down 1`, in three rounds over eight commits on a quiet machine. Cells have each round's figure, in ms.

| Commit | What came before it | Survivors' median wait | p99 of the run |
| --- | --- | --- | --- |
| 234857e | | 22, 18, 21 | 7.7, 6.8, 6.6 |
| 3fae3a3 | The splits | 22, 22, 20 | 9.8, 10.7, 7.0 |
| 02e9e83 | Short holds, lock groups, the sized hub | 25, 22, 25 | 9.7, 6.6, 12.8 |
| 5a639b9 | The key exchange, the window of writes | 26, 24, 23 | 12.8, 7.5, 14.3 |
| 54cbf2c | The replay's window | 21, 23, 20 | 8.3, 9.7, 12.2 |
| fd06da1 | Posts | 26, 22, 24 | 10.6, 8.2, 12.7 |
| 3a8e69e | The cluster's rest | 23, 32, 25 | 10.6, 9.7, 14.3 |
| d68bb7f | | 25, 24, 25 | 12.7, 9.9, 14.1 |

Both suspects were wrong: with both in, 54cbf2c waits as long as 234857e. The gap here is 4 ms, and no one commit explains it. The commits always ran in this order, so a drift within each round can't be ruled out.
