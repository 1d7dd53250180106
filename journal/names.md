# Names

## The problem

A reader who knew Raft and CURP well still needed a dictionary of some forty words that only this
project used, and several had two meanings. "Rule" was a set of witnesses and also a safety rule.
"Standing" was a campaign and also a request's status. Some facts were also hidden in zeros: an
`index` of 0 meant "a fast read" in one type and "still recovering" in another.

## The new words

Commit messages from before the change use the left column.

| Was | Is |
|---|---|
| heir; bequest; succession, hand-over | transferee; handoff entry; handoff |
| twin; swap | incoming voter; replacement, whose Raft step is the joint configuration |
| founder; charter; genesis | bootstrap node; bootstrap config; bootstrap record |
| knock; invite | join request; join invitation |
| sponsor; head start | pre-vote catch-up; vote piggyback |
| stand; standing | campaign; deduplication status |
| verdict; place; rule | commit rule; position; quorum |
| shadow | logged read |
| stamp; checkpoint | log sequence number (LSN); apply batch |
| patrol; survey; vacancies | lock resolver; ledger scan; tag collection |
| licence; patience | execution mode; timeout |
| turn (four meanings), dealing | rate limiter; rank in an election; a region's assignment to lead; order |
| seat; shelf; spot | voter index; arena; span |
| steering; upkeep; tidying; strain | rebalancing; maintenance; session cleanup; load tracking |
| errand; sequel; heat; setback | remote step; follow-up; hot keys; contention |

No setting, metric, JSON field or stored byte changed. Two log lines did: `standing for election` is
now `campaigning`, and `handing over` is `handing off`.

## What was kept, and why

- **Cell** is one key-value pair of the store, as in Bigtable and SQLite. "Key" is taken: a Redis
  key is one cell or many, and most sentences that mention one mention the other.
- **Vouch, peek, orphan and backlog** mean here what they mean in English.
- **Home** is still both a tag's home *region* and a transaction's home *shard*. Renaming the second
  is left to do.
- **A session's role is still the parity of its birth time.** A field in `SessionId` would change
  every stored entry and witness record. Letting the two sessions take birth times from one shared
  clock would need no parity, but a missed update would give both the same id, which loses writes.
  Alternate milliseconds cannot collide. One module, `client/role.rs`, now knows this, and
  everything else asks it.
- **Packed bytes**, where there are millions of them: an entry's layout, the token index's slots and
  the client's hints. Each is packed and unpacked in one place. A missing index is an `Option` in
  memory and a zero only in `codec::optional_index`, so no message grew.

## Showing that nothing changed

The simulator's traces print the names of types, so they cannot be compared across a rename.
`scripts/same-traces OLD NEW` compares two hashes of each seed's run instead. One covers what
happened when: each message's time, kind and ends, each write to a log, and each answer to a client.
The other covers every encoded byte that was sent or stored. They are apart so that a new encoding
can be told from a new behaviour.

| Change | Schedules | The same | Other bytes only | Other events |
|---|---|---|---|---|
| The renames (the hashing was applied to the commit before them) | 10,000 | 10,000 | 0 | 0 |
| Options in place of zeros | 10,000 | 10,000 | 0 | 0 |
| Assertions and comments | 10,000 | 10,000 | 0 | 0 |
| On purpose: a key is hot after 4 changes of session, not 3 | 500 | 151 | 185 | 164 |

The check sees only what the simulator runs, which is the `protocol` and `commands` crates.
