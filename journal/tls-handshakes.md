# Signing TLS handshakes on other threads

## Problem

When a node dies, all its clients reconnect at once. Each handshake was signed on a worker, and every one that was ready came before the running sessions' next turn. With a 4,096-bit RSA
key and 2,000 such clients, a session that needed nothing of the dead node waited five seconds. The signatures must be made, but a bystander need not wait for any of them.

## Options

| Option | |
| --- | --- |
| One handshake in each turn of a worker | Not built. Each turn would then last a signature, some milliseconds, and a commit takes several turns. |
| Process only the first hello on another thread, through `LazyConfigAcceptor` | Not built. A client that is asked for a second hello would be signed for on the worker, and a stranger can choose that. |
| Process each flight on another thread until the server has signed | Chosen. |

One signature runs at a time for each worker, in order of arrival. A client that has hung up by its turn gets none. The client's last flight is cheap, and stays on the worker:
in the queue it would wait behind every later client's signature. The HTTP port has a thread of its own, and signs there.

## Measured

Three nodes with one worker each, storage and 6,000 clients shared two cores of a busy machine. Three runs of each, alternately.

| | Before (f7efcea) | After |
| --- | --- | --- |
| The bystander's longest wait after a kill, with RSA 4096, in ms | 4,948; 5,190; 4,619 | 46; 208; 144 |
| Seconds for 3,000 log-ins to one idle node, with the default certificate | 3.6; 3.5; 4.3 | 4.3; 3.8; 4.2 |

The second row is the cost, two changes of thread for each log-in. It lies within the earlier program's range.
