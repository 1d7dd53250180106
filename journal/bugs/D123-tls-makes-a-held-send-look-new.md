# D123: under TLS, a send that had lain in a paused node's socket ran again

## How it showed

A pipeline of 6 KB, which ended with a send under `ONCE`, lay in the socket of a paused node. The
send was repeated elsewhere, and its token expired. When the node resumed, the send ran again.

## The cause

The fix of [D8](D8-late-first-send-outlives-its-token.md) has a busy connection ask the kernel how
much input waits, and takes whatever follows that much for newer. But TLS takes a whole record from
the kernel at the first read. The rest of that record was counted nowhere, so it was dated after the
pause.

## The fix

Under TLS, the count includes the most that TLS can hold.

## The test

`a_send_that_tls_has_taken_from_the_kernel_does_not_outlast_its_token`.

## The cost

A TLS connection that never runs out of input takes its sends for older, by the time that it needs
to work through 64 KiB.

## The review

That cost got healthy sends refused, which is [H170](H170-slow-tls-pipeline-is-refused-as-late.md).
The count is now tighter.
