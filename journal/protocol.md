# Our own codec for the PostgreSQL protocol

## The problem

The protocol is on the path of every transaction, and two of its details are promises: no reply may leave
before rules 17 and 18 allow, and a commit of unknown outcome must close the connection and say nothing.

## Options

The `pgwire` crate has the whole protocol. Its connection loop flushes up to five times per statement,
cancels by dropping a future at any await, and takes only a real socket, so the loop had to be ours in any
case. That leaves its message types, which own their strings and are built one value at a time. Decoding into
slices of the read buffer and encoding from borrowed values takes about 400 lines, so we wrote those too.
Cryptography, TLS and certificates come from ring, rustls and rcgen.

## Decisions

- **The session leads, and the connection only frames.** Skipping to `Sync`, `COPY` and the moment of a flush
  all depend on transaction state. With one owner for them, a reply can be taken back until it is flushed, and
  what was never flushed is never sent.
- **Strangers queue, and are not refused.** Refusing in a stampede only makes clients retry at once. The
  kernel's accept queue holds them for free. The oldest stranger is closed after 3 s when the room is needed,
  so silent connections can't lock everyone out for the whole log-in timeout.
- **Self-signed certificates with channel binding** give an authenticated, encrypted channel with nothing to
  manage. Plain self-signed TLS would stop only an eavesdropper.
