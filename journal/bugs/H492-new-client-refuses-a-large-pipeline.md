# H492: a new Rust client refused half of a large pipeline

**How it showed.** A program connected to a healthy cluster, and sent 80,000 commands at once. About
half got `TRYAGAIN the date is unknown`. Two seconds later, a client took all 80,000.

**Cause.** Since [D10](D10-gateway-with-a-wrong-date-deletes-keys.md), a client holds
its commands until it has learnt the date. It holds only as many as one shard would take.

**Fix.** `Client::connect` waits for the date, for up to 2 s.

**Test.** `a_new_client_takes_as_many_commands_at_once_as_an_old_one`.

**Cost.** The wait of a round trip and a tick or two has moved from the first command to `connect`.
That takes 2 s longer if no node can tell the date.
