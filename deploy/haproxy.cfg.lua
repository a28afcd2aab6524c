-- Passes a node's replies on until its connection ends, so that `haproxy.cfg` can act on the end.

local STEP = 1 << 20
local PAUSE_MS, PATIENCE_MS = 10, 30000

core.register_action("relay", { "tcp-res" }, function(txn)
    local total = 0
    repeat
        local count = txn.res:forward(STEP)
        total = total + count
    until count < STEP
    -- A cancel gets no reply, or one byte that declines TLS.
    txn:set_var("txn.is_cancel", total <= 1)
    -- A reset discards what is still on its way, such as the error that ends a session.
    for _ = 1, PATIENCE_MS // PAUSE_MS do
        if txn.res:output() == 0 and (txn.f:fc_unacked() or 0) == 0 then
            break
        end
        core.msleep(PAUSE_MS)
    end
end)
