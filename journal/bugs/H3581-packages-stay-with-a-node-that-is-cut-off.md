# H3581: The packages never left a node that was cut off or removed

**How it showed.** In an outside test of the clients, a load balancer sent new connections to a healthy
node, but each open one failed a call after a minute. With ioredis every later call did so too.

**Cause.** A node without its lease answers `TRYAGAIN` and keeps the connection, and the packages
repeated on the same one.

**Fix.** After that one refusal, a package takes a new connection. The node has already waited for its
lease by then. Other refusals keep the connection, since new ones would add to an overload. A repeat
under `WATCH` had lost its watch anyway. ioredis only ends its writing, so that the other batches under
way get their replies. It stays if it has no `retryStrategy`, since it would then never reconnect.

**Test.** `node_that_is_out_of_touch_is_left` in `clients/tests/cases.py`.

**Cost.** A client that has no other node to go to reconnects every few seconds while the cut lasts. The
packages now depend on the beginning of that error's text, which 0.4.0 has too.

## Two more cases

A test of this fix found that ioredis ended for good if its `retryStrategy` was a function that gives no
number. Such a client now stays with its node, and the test is
`client_that_would_not_reconnect_stays_with_its_node`.

It also found that Jedis under TLS left a silent node after 30 s, and not 15 s, since closing waited for
input. That wait is now 1 ms. The table of cases has no TLS, so only that test's own program has shown it.
