# The proxy

**The problem.** No driver moves a live session. With stock pools, a frozen node kept its clients for 12 s, or 3 s behind the shipped HAProxy file, and a
rolling restart failed up to 19 payments. This entry is about the proxy's own side. [The internals page](../docs/internals/proxy.md) has the protocol.

**The roofline.** A pipeline needs two reads and two writes in the proxy, and one record each way to decrypt or encrypt. Echoes and notes ride in those same
writes. A wait can't be shorter than the cluster's own: the survivors' pause after a kill, and the 250 ms of silence after a freeze. The
[measured waits](measured-costs.md#waits-behind-the-proxy) are within 30 ms of the second, and a kill hardly shows above a calm period. That was a light load.

## Choices

| Question | Chosen | Instead of, and why |
| --- | --- | --- |
| Who says that a node is gone? | Every node pushes its view | Two nodes. Watching all also shows which ones serve, and finds a member that only the proxy can't reach. |
| How is silence counted? | In rounds in which another node was heard | By the clock, which would abort every open transaction when the proxy itself had been frozen or cut off. |
| A node is lost during a log-in | The node [seals its nonce](attack-on-the-proxy.md) for the proxy, so another can finish the exchange | `57P03`. Go's pool keeps two idle connections by default, and so logs in all the time. |
| When does an idle session resume? | Within 2.5 s, or at its next request | At once, which puts it ahead of clients that are waiting. |
| How does a session hear of a fence? | It reads a flag in each turn, and is woken by a list of wakers | A shared notification, whose lock every turn of every worker would take. |
| A planned move | Leaves first, and then resumes | Dialling first. With spare connections that saves little, and it adds a state. |

These were reasoned, and not timed against each other.

## What went wrong

- **Losses were counted by connection.** Three reset connections to living nodes gave a request up, and the node answered the gap with `40001` behind a `COMMIT` of
  the same exchange. One simulated seed in 300 found it. Only deaths count now, and such a client is reset.
- **Requests of several types shared a gap.** Once its start was answered, the rest had the wrong type. The random test of the session's machine found it.
- **A node's share of open files was simply halved.** With a limit of 20,000, the proxy refused the 7,658th client. A node keeps files for storage and many
  strangers, and a proxy needs neither.
- **The simulator's disasters** took a power cut to end every request. A proxy holds them and runs them later, so the cut now takes the proxies too.
- **HAProxy's checks** of a frozen process each last `inter` plus `timeout check`. With 100 and 250 ms, five clients were cut loose after 1.03 to 1.09 s. With 100 and
  150 ms, that was 0.73 to 0.82 s.

## Gaps that were closed

- **A request that was not kept** was reset if it might have been a `BEGIN`, even if it had committed. The proxy decided that before any node had looked. It now marks the gap, and the node
  first settles the commit. If there was none, `40001` ends the session. A failed block in its place would keep the session, but would strand a client whose request was no `BEGIN`.
  A session whose state was not kept is settled in the same way.
- **A cut from one node cost 2 s.** A shorter silence would abort the transactions of a node that is only busy. But a busy node's kernel accepts connections, so the proxy dials every
  50 ms once a beat is missed. The floor is the cluster's 250 ms plus that beat, and the simulated test now allows 400 ms where it allowed 3,000.
- **An idle transaction behind a cut** kept its locks for up to 2.5 s more, and an idle holder of an advisory lock was as late to hear of its loss. Both now resume at once.
- **Replies took up to 384 KiB for each client that didn't read,** outside `--memory`. Waiting for room could deadlock, since a part of a flush is of no use until the rest has come.
  So a session without room passes its replies on early, and risks a reset if its node dies just then.

## Cost

`scripts/proxy-cost` with 1,000 connections and 5,000 payments a second, once, on a machine with a load of 85: HAProxy 2.6 took 95 µs a payment, and the proxy 108 µs,
while its loops still polled for 200 µs before they slept. They now sleep at once, and the gain of that is not measured. On a quiet 32-core machine with 9,000 connections,
HAProxy took 75, 76 and 87 µs. The proxy's side of that run met the limit on files above.

At `129f4fcc`, without LTO, `DURATION=8 scripts/proxy-cost DIR` ran three times on a 32-core AMD EPYC virtual machine with no other work.
The books were correct in each flat-out run. The machine's cores waited 247 s in all for their host in the first round of measurements, and under 4 s in the others.

| With 9,000 connections | Uniform keys | Zipf 0.9 |
| --- | --- | --- |
| Share of the ceiling that the proxy costs, against a goal of 10% | **17**, 8 and 7% | **24**, **17** and 9% |
| p99, direct | 0.86, 0.70 and 0.65 s | 6.4, 5.3 and 6.0 s |
| p99, proxied | 1.09, 0.78 and 0.74 s | 8.4, 7.3 and 6.5 s |

So the goal is missed with hot keys, and the cause was not sought. The proxy shares the nodes' cores, its run always came second, and 8 s is short beside such waits.

It took 10 to 21% less processor time than HAProxy, and 187 MiB against 178. Both had four threads, at 20,100 payments a second, but for HAProxy's first run at 23,800.

Those runs flattered it, since a new database gets faster as it warms up. Later ones, with the gaps above closed, went direct, proxied, proxied, direct, for 6 s each:

| Share of the ceiling that the proxy costs | Uniform keys | Zipf 0.9 |
| --- | --- | --- |
| `ceiling`: all processes share all cores | 13, 19 and 18% | 15, 15 and 12% |
| `apart`: the nodes have 16 cores to themselves | 13, 17 and 18% | 9, 13 and 11% |

The guess that the proxy merely takes the nodes' cores was wrong. What is left is the nodes' own work for a proxied session, which [a profile](resuming.md#cost) with 256 clients put at 4%,
or the crowding of clients, proxy and storage on the other 16 cores.

### The cause was waking

A profile of the nodes with 9,000 connections showed no function that had grown by even half a percent, but the kernel's switch of tasks. That and waking were also a quarter of the proxy's own profile.
Its eight loops slept after every message, so each reply made its node wake a sleeping core, which is dear on a virtual machine.

The same machine then ran five ways in three rounds, with the nodes apart, a rotating order and two spells of 6 s for each. The books were correct every time.
HAProxy without TLS is the floor for any relay. The last row is unsafe, and only bounds what a design without receipts could gain.

| | Uniform keys, thousands a second | Cost | Zipf 0.9 | Cost | The proxy's µs a payment |
| --- | --- | --- | --- | --- | --- |
| Direct | 37.5; 43.9; 38.3 | | 31.2; 36.2; 29.2 | | |
| HAProxy | 36.8; 37.7; 38.1 | 2; 14; 0% | | | 55 to 61 |
| Sleeping after each message | 32.6; 35.0; 33.7 | 13; 20; 12% | 28.8; 32.0; 27.5 | 8; 12; 6% | 61 to 70 |
| **Napping** | 37.9; 37.7; 35.6 | -1; 14; 7% | 27.4; 33.5; 28.1 | 12; 8; 4% | 44 to 53 |
| Napping, and no receipts | 37.0; 40.9; 37.8 | 1; 7; 1% | | | 45 to 48 |

A loop that awaits over 100 replies now *naps* for 1 µs for each, and then takes all that has come. On average the proxy so costs 7% with uniform keys, where it cost 15 and HAProxy costs 6.
With hot keys it costs 8%, and the gain is within the noise. One round of three still passes a tenth in each, as does HAProxy's.
While ending TLS it takes 61, 56 and 56 µs a payment, against HAProxy's 82, 78 and 79.

A nap would lengthen the holds of a transaction that is sent statement by statement, so a loop that has carried one in the last 100 ms takes none. That guard came after these runs, whose pipelines don't reach it.

All those rows have one smaller change, whose effect on the rate was not timed. A receipt's first and last fields both changed with each payment, so all of it was logged: 225 bytes more than through HAProxy,
in one run of 200 connections. With the changing fields side by side, it is about 70.

## On separate machines

`tests/clients/proxy_waits.py` ran at `dbbcbfab` on five virtual machines with round trips of 2 ms, whose tunnels take their own cores: three nodes and storage with four cores each, and the clients and the proxy with eight.
These are the longest waits of the lost node's witnesses, less those of the others, in ms. The goal is 100. No payment failed, and each was stored once.

| Load | Six kills | Three freezes | Three cuts |
| --- | --- | --- | --- |
| The five pools and 30 witnesses, about 950 payments a second | -18; 75; 13; -116; -129; 36 | 40; 31; 79 | 37; 11; 68 |
| The same, and 600 connections at 2,000 a second | **201**; 41; 91; 34; -79; 88 | **218**; **132**; **203** | **248**; 93; **323** |

In the first row, the slowest pool was at most 97 ms behind the survivors' witnesses, but for lib/pq's 122 ms in one cut. In the second, a calm payment took 30 ms and its p99 over 100. A lost node's session has its ID
settled only after the recovery, and then runs its whole payment again, so it is several such turns behind a survivor's. That was not profiled.

On one quiet 32-core machine, at about 3,300 payments a second, the longest waits of any of the five pools or the witnesses were:

| Fault | ms |
| --- | --- |
| `kill -9` | 35; 26; 32 |
| Freeze | 257; 282; 263 |
| Cut | 277; 247; 262 |
| Rolling restart | 26; 26; 29 |
| `kill -9` of storage and all nodes | 395; 382; 378 |
