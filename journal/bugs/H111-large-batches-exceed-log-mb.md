# H111: large batches keep the log over `log_mb` (open)

## How it showed

After a burst of large writes, the log's files stayed at 86 to 130 MB with `log_mb = 64`. The same
happens at b542b10.

## The cause

By reading, the bound counts files, and a file that ends with a large batch is longer than its
share.

## The fix

None has been tried yet.

## The test

`known-issues/H111-large-batches-keep-the-log-over-its-bound.py` shows it, and is expected to fail.
