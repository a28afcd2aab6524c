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

## Forward secrecy, and keys that change

The handshake is now `Noise_NNpsk0_25519_AESGCM_SHA256`, from `snow`, with both greetings as its prologue. The objection above was to Noise's messages, so only its two keys are taken, and the frames stay as
they were. Its two messages take the places of the two HMAC proofs, so a connection needs no further round trip. The dialer still proves first, which lets a listener try a second secret one day. `snow` takes its randomness
from the host, so simulated runs repeat.

Each side computes two X25519 multiplications for each connection. That is 3.2% of the simulator's processor time, by `perf record` over six random seeds of the debug build. Skipping the exchange on loopback was set aside,
since most tests of real processes would then run another handshake than a cluster does.

A connection never changed its key, and a busy link passes AES-GCM's limit of 2^24 records of 16 KiB within an hour. Each direction now replaces its key with a hash of it after 65,536 frames or 1 GiB. Both ends count, so no message is needed.
A change by the clock would have needed one. Heartbeats keep their fixed key.
