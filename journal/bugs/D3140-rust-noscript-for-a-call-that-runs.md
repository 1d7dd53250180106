# D3140: The Rust client reported NOSCRIPT for a call that ran later

## How it showed

An outside test of the clients paused a node with an EVALSHA in its socket. The client's repeat got
NOSCRIPT elsewhere, and the program sent EVAL. The node woke, found the script, and paid the player
again.

## The cause

That error spends no token, so it says nothing of an earlier send. Since D2604 it comes in the form of a
command that has run, and the client took it for final. A missing function's error is alike.

## The fix

If a send is in doubt, the client waits until it can no longer run, asks its token, and then sends the
call again.

## The test

`missing_code_is_reported_only_once_a_lost_send_can_no_longer_run`.

## The cost

After a lost send, the error takes 11 s. A script that returns those words itself then gets `Unknown`.
