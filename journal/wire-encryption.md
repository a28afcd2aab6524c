# Encrypting the cluster's own traffic

**Problem.** Peer and storage traffic must be authenticated, and encrypted off loopback, with no
certificates to manage. Any worker must be able to send under a mutex, without waiting.

| Option | Cost |
| --- | --- |
| TLS with certificates derived from the secret | One object holds both directions, so readers and senders on different workers would share a lock. It draws its own randomness, so simulated runs would not repeat. |
| Noise with a pre-shared key | Forward secrecy, but messages of at most 64 KiB, so frames would be cut up and copied. |
| HMAC proofs, and AES-256-GCM in place of each frame's checksum | Chosen. A frame is sealed and opened where it lies, and each direction has its own state. |

The price is that there is no forward secrecy: the keys follow from the secret and two public
nonces. An ephemeral key exchange would fit in the greeting, under a new protocol version.

Heartbeats are datagrams, with no connection to count frames on, and every process has the same key. Their
nonce is a keyed hash of the message, which needs no state and no randomness.
