# A mistyped bucket was taken for a folder

**Found by:** a search for what others have met in like systems.

**Cases:** None.

**How it showed:** `baton backup --to s3:/bucket/x`, with one slash, succeeded into a folder named `s3:` on the same machine.

**Cause:** Any text without `://` was a folder.

**Fix:** A place that begins like a URL is refused. `./` in front makes it a folder.

**Test:** `a_location_is_a_folder_or_a_bucket` in `crates/backup/src/location.rs`.

**Cost:** None.
