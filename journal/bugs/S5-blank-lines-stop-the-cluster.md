# S5: a stranger's blank lines stopped the cluster

## How it showed

Sixteen connections to each node, none logged in, sent only line breaks. Leaders were unseated, and
another client's write waited 16 s and ended in `UNKNOWN`.

## The cause

A network thread takes turns by counting commands. The parser went through a whole read of 64 KiB in
one call if it held no command, so 65,536 blank lines counted as one. Empty arrays and the words of
a skipped request did the same. A command with thousands of words, or with a long reply that the
gateway makes up itself (`COMMAND`), also counted as one.

Strangers also stood in the same queue as users, and their waiting input could make the thread
refuse users' commands as stale. Input that followed a protocol error was thrown away outside any
turn.

## The fix

One call of the parser takes one line, or at most 64 headers and words. A command counts once more
for each 32 words and each 4 KiB of itself or of the gateway's own reply. Connections that have not
logged in have a queue and an allowance of their own, and never start the shedding. A closing
connection's input is dropped in turn.

## The test

`one_call_takes_little_of_input_that_holds_no_command`, and with a real node
`strangers_who_send_blank_lines_have_no_users_pipeline_refused`, which gets `TRYAGAIN` from the old
server. In the reproducer the other client's slowest write now takes 0.13 s.

## The cost

A flood of strangers delays logins, which wait in the strangers' queue. It can take one allowance in
each pass of a thread, beside the users' one.

## The review

The reproducer passes. TLS handshakes, and short commands that are costly, still unseated leaders:
see S91.
