# O7360: popped elements outlast erasure

**Who found it.** An outside test of features that cross each other.

**How it shows.** A node with waiting pops is paused for 3 s. The elements that they took meanwhile stay in every store, and in new backups, for 30 days.

**Cause.** A leader's node keeps a pop's reply as a *receipt* if the waiter's node is silent for 1.5 s. Nothing deletes it before its 30 days end.

**Fix.** A receipt has its pop's own life, and names its waiter's node. It is renewed while that node is out of reach. Otherwise the sweep has the
node asked, and removes the receipt once it says that it has nothing out on that tag. So a node that is in reach and stuck loses nothing, and a
new leader asks again. [The journal](../custody.md) has the options.

**Test.** `a_receipt_is_kept_until_its_node_has_nothing_out`. The script that showed it takes three minutes, and passed on real processes.

**Cost.** One question and one more small write for each receipt. A node that has been removed is not asked, so it finds its receipts only for a
token's life after that, as the page of differences says. Receipts from before the upgrade is finalized keep their 30 days, since release 0.5.0
looks for them under the old name.
