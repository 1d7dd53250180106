# One budget for a node

The shares of `memory_mb` were said to add up to far less than the budget, and a review counted
115%. With the holders that had no share of their own it was 138%: a follower keeps twice a tail,
answers had an inbox as large as all the others, and read-only users had a second budget for
buffers. The shares were also divided by the number of shards that the first configuration gave a
node, so one that took over shards got more.

## What changed

- `config/resources.rs` has one table of shares, and a test adds up the bounds that the parts really
  get. Tokens went from 40% to 16%, which at the peak rate needs a budget of 3.5 GB. The caches'
  least size went from 12% to 8%, and they borrow as before. That left too little for tokens on a
  machine of 3.3 GB, so with no budget given they may also take a third of what the caches borrow.
- A node divides the shares of tails, witnesses and tokens by the replicas that it has now.
- The gateway had two budgets, four rooms and a count of each budget's users. It now has one budget,
  with an account for each user and permits that give their bytes back when they are dropped.

| How users share it | Verdict |
|---|---|
| Equal quotas | One busy user among ten idle ones would get a tenth. |
| First come, first served, with an assured part on top | That was the old rule. Its sum was three times the limit, for each of two classes. |
| **A user may hold as much as is still free** | Built. The sum stays within the limit, and needs no count of users. |

Commands under way count against that budget, so under overload it could close connections that had
done nothing wrong. A pipeline now waits for its replies first.

## What was not done

The review proposed to delete the class of read-only users everywhere. It stays in sessions and
leaders. A reader's logged reads stay in a session after their caller has given up, so a bound at
the gateway does not bound them. And nodes of 0.3.0 send the class and no user. Users are served in
turn by [admission](twice-the-best-rate.md) instead, at the node that reads their commands.

So there is hardly less code. The gateway's budget, its rooms and `resources.rs` had 344 lines
without tests, and have 339. The table of throttles had 34 rows, and has 34.

Outside the sum are the allocator's slack, TLS handshakes before a login, the first bytes of each
connection, read-only users' pending requests, what an owner holds for its region's other gateways,
the leaders' tables for transactions, and the least sizes that matter in budgets under about 3 GB.
