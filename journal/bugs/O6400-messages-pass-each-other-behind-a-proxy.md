# O6400: messages pass each other when a proxy changes nodes

**Who found it.** An outside test of the proxy under faults.

**How it showed.** One connection published 1,212 numbered messages through a proxy, and waited for each
reply. Subscribers got 12 of them late, such as 713 after 782.

**Cause.** A node answers `PUBLISH` before it has passed the message on. If it is then frozen or cut off,
the proxy publishes the next ones through another node. The first node delivers its own when it is back.
A client that reconnects by itself sees the same, but knows that it has a new connection.

**Options.**

| Option | Why not, or why |
|---|---|
| Hold the publisher for the 5 s after which nodes end a silent line | It is not enough. A subscriber's node that is frozen or far behind has both nodes' messages in its sockets, and reads them in any order. Scripts may publish, so they would wait too. |
| Also drop what is older than 5 s, by the line's pings | It is right, but loses messages with no fault, since a line is not read while its subscribers are far behind. |
| Close the client's connection, as a node's death would | Libraries reconnect silently, so the application would see the same, and they would repeat writes too. |
| **An id and an epoch for each publisher** | It was chosen. It needs no clock and no wait, and drops only what would be out of order. It adds one variant to what nodes send, from finalizing on. |

**Fix.** A batch that may publish says `FROM id epoch`. The epoch rises when a link is lost, when a batch
goes round a node, and when the view of the nodes changes. Each subscriber's node drops a message of an
epoch below the latest that it has delivered. The Rust client shares this code.

The same could happen to a subscriber that moved. It had a message from its own region, was moved to
another during a cut, and would get it again there once the cut healed. A node now pings its peers ahead
of each new subscription, and gives it only what follows the answer. Every message that counted it does.

**Tests.** `a_message_that_a_frozen_node_still_holds_never_follows_a_later_one`,
`a_message_of_an_earlier_epoch_is_dropped_on_whichever_node_it_is_published` and
`a_subscriber_that_moves_gets_no_message_that_was_on_its_way_before`. A cut link holds the message in the first and the last.

## What remains

Nothing does, since both cases below [have been ended](../order-of-messages.md). A second tester showed two cases on real processes. Neither doubles a message. The Rust client shares the code.

**Two faults.** Both rules are kept by one node, so a subscriber that moves brings no epochs along. Twenty connections
published 1, 2 and 3. Their node was frozen for 3.8 s with the 1 unanswered, and meanwhile the subscriber's node was killed.
The first node woke and published, and the subscriber's new node had never heard of the publishers. In one round of three, 11
channels heard 2, 3, 1. Ten of those were scripts, and one was a plain `PUBLISH`.

| Option | Why not |
|---|---|
| Hold a publisher until its lost send's deadline | Any script may publish, so a failover would take 10 s. |
| Tell all nodes of each new epoch | It only takes a third fault, such as a restart of the subscriber's new node. |
| Give no subscriber the messages of commands that were sent before it came | A client that subscribes and then reads would miss a change, with no fault. It would be right for moved subscribers alone, which needs a mark on them and an age in each message. |

**Scripts, which are mended.** In a region of several nodes, a script went to the node of its first key, and a `PUBLISH` to the connection's
own node. Both ways had one epoch. These figures are from two nodes a region, and each reply was awaited.

| One connection alternates a script with | Late, with no fault | Late, with the subscriber's node paused for 0.3 s of each second |
|---|---|---|
| The same script | 0 of 425 | 0 of 869 |
| A `PUBLISH` | 26 of 801 | 17 of 1,612 |
| That script in a block with a `PUBLISH` | 0 of 406 | 47 of 786 |
| That script with another tag's key ahead of its own | 0 of 278 | 39 of 542 |

A new epoch for each change of way would drop these messages with no fault. Sending all scripts to the connection's own node
left none of 9,193 late, but costs purchases a hop within the region. So only those go there that may publish: a script whose source or
arguments have the word, and one whose source is unknown. That left none of 10,433 late.
A script that builds the word from pieces is missed.

The price is that every `FCALL`, and an `EVALSHA` whose source never passed through this proxy or Rust client, takes that hop. A Rust
client sends all of those to one node. The benchmark now loads its scripts through its proxies too. 
