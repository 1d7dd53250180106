# D30: a power cut while the store's manifest was written condemned the disk

**How it showed.** [The fault test](T5-no-test-cut-the-power.md) found it, in 3 of 7,113 cases.

**Cause.** RocksDB counts on unsynced writes reaching the disk in order. A last record with an
unwritten sector, or a `CURRENT` that was saved before the name of its new manifest, looked like
damage.

**Fix.** Before RocksDB opens, we cut off a record near the end that has a sector of zeros and a
wrong checksum, and go back to the previous manifest if the named one is missing
(`storage/src/store/manifest.rs`). If the cause was damage after all, the older store is harmless or
is noticed, as in [D5](D5-damaged-manifest-leaves-half-a-snapshot.md). A store that was never
completely made is made afresh.

**Test.** `a_manifest_whose_end_or_successor_never_reached_the_disk_is_no_damage` and
`a_power_cut_while_the_manifest_is_written_is_no_damage`.

**Cost.** None.
