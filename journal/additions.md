# Additions

[The manual](../docs/hot-rows.md#additions) describes the result, and rules 25 and 26 of [the architecture](../docs/architecture.md) keep it safe.

## The question for separate machines

One machine has no link to fill, and its round trips don't stretch under load. So it can't say whether 16 machines hold 60,000 a second without a hub,
nor whether one cell has room for the hottest row's additions when a round trip takes 10 ms.
