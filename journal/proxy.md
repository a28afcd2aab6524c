# The proxy

**The problem.** No driver moves a live session. With stock pools, a frozen node kept its clients for 12 s, or 3 s behind the shipped HAProxy file, and a
rolling restart failed up to 19 payments. This entry is about the proxy's own side. [continuity.md](../docs/continuity.md) has the protocol.

**The roofline.** A pipeline needs two reads and two writes in the proxy, and one record each way to decrypt or encrypt. Echoes and notes ride in those same
writes. A wait can't be shorter than the cluster's own: the survivors' pause after a kill, and the 250 ms of silence after a freeze. The
[measured waits](../docs/proxy.md#waits) are within 30 ms of the second, and a kill hardly shows above a calm period. That was a light load.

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

## Cost: still open

`scripts/proxy-cost` with 1,000 connections and 5,000 payments a second, once, on a machine with a load of 85: HAProxy 2.6 took 95 µs a payment, and the proxy 108 µs,
while its loops still polled for 200 µs before they slept. They now sleep at once, and the gain of that is not measured. On a quiet 32-core machine with 9,000 connections,
HAProxy took 75, 76 and 87 µs. The proxy's side of that run met the limit on files above, and has not been repeated.
