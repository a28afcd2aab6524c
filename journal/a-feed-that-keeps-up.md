# A feed that keeps up

On sixteen machines, 0.9.0's feed made 60% of 40,000 payments a second, and `pg_current_wal_lsn()` waited 73 s. The aim was a lag of under 2 s that doesn't grow, at 60,000.
