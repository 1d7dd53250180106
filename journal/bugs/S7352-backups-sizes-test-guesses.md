# S7352: the sizes of a backup's records tested guesses at secrets

**Who found it.** An outside test of links.

**How it showed.** Beside `onetrip backup --follow`, a TLS record was shorter by half a byte for each character of a
token that a stranger had right.

**Cause.** Nodes compressed many players' values together before TLS, whatever `compress_links` said. The tool sent
the same frames on to S3.

**Fix.** A node with TLS sends raw frames of zstd, which every release reads. The tool compresses them for a folder on
its disk, and not for S3.

**Test.** `a_raw_frame_reads_back_and_its_size_tells_only_of_its_length` and
`a_node_with_tls_sends_its_backups_uncompressed`.

**Cost.** Under TLS, a backup of JSON takes about three times the bytes on its way, and in S3.
