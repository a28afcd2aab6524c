# Making three full nodes faster than one

[The manual](../docs/hot-rows.md#tenants) describes the result, and [the design](../docs/internals/hot-rows.md#territories) has the rules.
