# D31: after a power cut, one flipped bit dropped many confirmed batches unnoticed

**How it showed.** [The fault test](T5-no-test-cut-the-power.md) found it, in 13 of 7,113 cases.

**Cause.** Recovery cuts the newest log file at the first batch that it cannot read. Only the number
in `STAMP` told that from a torn write, and it is not synced, so a power cut can take it back by as
long as the kernel delays its writes.

**Fix.** Each batch holds its number behind a random salt of the folder's. A start searches the
newest file for those before recovery cuts it. A batch is written only once the one before it is
synced, so any trace of it vouches for that one (`storage/src/log/watermarks.rs`). The salt keeps a
client's value from passing for such a trace. What remains is damage to the very last batch together
with a power cut, which no disk can tell from a torn write, and which is left to the node's peers.

**Test.** `damage_before_the_last_batch_is_noticed_though_a_power_cut_took_the_stamp_back`.

**Cost.** 24 bytes in each batch, which is one fsync's worth of writes. A start reads the newest
file once more.
