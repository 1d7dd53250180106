# W7602: clients went by an order that had ended

**Who found it.** An outside test of the packages, and a reading of Go's reconnecting and of dropped reads.

**How it showed.** After finalizing or `user set --order connection`, ioredis let `DEL lock` overtake `SET gift` for as long as its
socket lasted. The Rust client and the proxy did the like for 10 s. A package's new socket forgot the application's `CLIENT ORDER`.

**Cause.** Each kept a copy of the user's order, which nothing could revoke.

**Fix.** The Rust client and the proxy keep no copy. They plan for the stricter order, and `BYUSER` leaves the order within a batch
to the node. ioredis asks `CLIENT ORDER`, and a node that has answered `tag` hangs up at the first command for which that is no
longer true. The package then sends its unanswered batches one by one. All packages repeat `CLIENT ORDER` on a new socket.
A read that a node drops and sends again is no longer made stale by a later `READONLY ms`. [The options](../changes-without-their-author.md#the-order).

**Test.** `no_client_goes_by_an_order_that_has_been_changed`, and the packages' cases
`order_is_kept_as_soon_as_the_operator_has_changed_it` and `connections_own_order_outlives_its_socket`. The dropped read was
found by reading, and has no test.

**Cost.** For a user with `--order tag`, and before finalizing, a call with an untagged key through the proxy or the Rust client waits
for the unanswered batches of its pipeline. A proxy's client can send `CLIENT ORDER TAG`. ioredis reconnects once at the change.
