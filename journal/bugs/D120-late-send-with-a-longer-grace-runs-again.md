# D120: a late send ran again if its grace was longer than its repeat's

## How it showed

In the simulator, `once_ttl_s` was being lowered from 600 to 2. A first send stayed in a gateway that
was cut off and still had the old setting, and was repeated through one that had the new. It ran
again 9 s later. A Rust client with `keeping_tokens_for` can bring about the same.

## The cause

The fix of [D8](D8-late-first-send-outlives-its-token.md) put the sender's grace into the stamp, and
compared that with the age at which the dropped token was due, which has the repeat's grace in it.
A minute's grace outlasted a token that was kept for 6 s.

## The fix

No grace is on either side now. A stamp is the shard's age when the send was made, and a drop notes
the age at which the token's life ended. The sweep works that out for a loose token, for which the
leader used to take the present age. Where all graces are equal, the same packed tokens make the
same sends late as before.

## The test

The scenario `late_send_with_a_longer_grace_does_not_run`.

## The cost

A token that asks for a shorter grace than its leader's is kept for up to 45 s longer, so that its
drop does not make other clients' new sends late. Each ended period has one more number in the
shard's state, as part of data format 8.
