# S1513: the sizes of encrypted packets told of other users' values

## How it showed

A review of the documents found that only a warning covered it.

## The cause

Links were compressed before TLS encrypted them, by default.

## The fix

`compress_links` is off by default on a node that has TLS.

## The test

`links_with_tls_are_compressed_only_on_request`.

## The cost

With TLS, values such as JSON take two to three times the bytes between regions, by the earlier
measurements of compression. Values that do not compress, as in the reference workload, take the
same.
