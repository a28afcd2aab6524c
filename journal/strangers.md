# Connections that have not proved themselves

**Problem.** Each port had its own rule, and going through them as a stranger would showed that only one was
sound.

| Port | Rule | Fault |
| --- | --- | --- |
| Storage | None | No bound on files or memory. |
| Peer | 256 at once, each for 3 s | 256 silent connections kept a joining node's probe out. |
| HTTP | 128 at once, each for 3 s | 128 silent connections silenced `/health`, and HAProxy would then cut the node's clients. |
| SQL | 4,096 at once, and then the oldest goes once it has had 3 s | None. |

A limit for each address was set aside, because all clients behind a proxy have one. Closing the oldest at
once was too: a stampede of honest clients would then close each other. So all four ports now share the SQL
port's rule, `wire::Lobby`, with a shorter fair time where the handshake is quick.

The same reading found a way in. The log-in took the last `user` of a startup packet, and the session took the
first, so any role's password opened the superuser's session. The proved name is now an argument, and the
session never sees the parameter.
