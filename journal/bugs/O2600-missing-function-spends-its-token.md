# O2600: a call of a missing function spent its ONCE token

## How it showed

An outside test of the fixes loaded the library after the error and repeated the call, as 0.4.0
allowed. It got the error again. No release had this.

## The cause

Since W1104 the call was sent as a failing script, so that a repeat would find its first reply.

## The fix

The gateway only asks whether the token is used. If not, it waits until no call by an earlier copy of
the libraries can run, and asks again. A batch keeps the refusal under a token of its own, so that
its repeat does not run the call behind later commands.

## The test

`a_call_of_a_missing_function_leaves_its_token_unspent`.

## The cost

Under ONCE that error takes as long as a change of the libraries. A repeated batch with such calls
takes one more round trip.
