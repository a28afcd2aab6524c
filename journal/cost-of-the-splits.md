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
