# W1104: the repeat of ONCE FCALL got an error after its library had changed

## How it showed

The documents listed it, and a reproducer showed it on real processes. In a batch, a call whose
function had become `no-writes` lost its token too.

## The cause

A lone command's fingerprint covered the library's text, and a missing function was refused before
the token was asked.

## The fix

Under version 0.5 the fingerprint has only the name and the arguments, and a missing function is
sent as a failing script. A leader accepts either fingerprint. In a repeated batch every call takes
a token.

## The test

`a_call_gets_its_first_reply_whatever_becomes_of_its_library`.

## The cost

A missing function under ONCE takes a round trip, and spent the token until
[O2600](O2600-missing-function-spends-its-token.md). A token from before the
finalizing still matches only its own library.
