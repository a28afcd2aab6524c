# Backups against real stores and environments

**Found by:** a comparison with outside systems.

**How it showed:** With `http_proxy` set, a backup to a store on loopback went to the proxy in the clear. One spoiled read ended a restore. A console's folder marker and a new disk's `lost+found` made a place count as used.
`AWS_ENDPOINT_URL_S3` and `AWS_DEFAULT_REGION` were ignored.

**Cause:** The HTTP library obeys the proxy variables unless it is given a proxy. Reads did not go through the retry that uploads use. Emptiness was judged by the first object of a full listing.

**Fix:** A plain endpoint gets a proxy that excludes every host. Every request is retried by one rule. Emptiness is judged from the top level, without those two. Both variables count.

**Test:** `tests/cli/backup.rs`: `a_backup_in_the_clear_never_goes_to_a_proxy`, `a_read_that_paused_is_sent_again`, `a_new_folder_of_a_bucket_and_a_new_disk_are_empty_places` and
`the_endpoint_for_s3_goes_before_the_general_one_and_the_default_region_counts`.

**Cost:** None.
