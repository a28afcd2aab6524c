# Trunks: many sessions on one connection
