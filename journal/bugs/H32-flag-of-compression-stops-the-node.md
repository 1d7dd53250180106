# H32: a batch that was wrongly marked as compressed stopped the node at every read

**How it showed.** It was found by reading, while a failure of the fault test was traced.

**Cause.** No checksum covers that flag. The failure to decompress was taken for a failed disk, so
the node exited and kept its data, again and again.

**Fix.** That failure is now damage, so the node sets its data aside and catches up.

**Test.** `a_batch_that_is_wrongly_marked_as_compressed_is_called_damaged`.

**Cost.** None.
