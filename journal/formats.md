# Keeping formats from changing by accident

## The problem

Postcard names neither fields nor variants, so moving one changes what stored bytes mean. Version
numbers guarded the formats, but nothing tied them to the bytes. One raise had been forgotten, and
heartbeats had gained a field within wire version 13. Every upgrade so far had needed a backup and a
restore, which takes hours at the size that we are built for. And this release changes many forms.

## Data that the release wrote

`crates/lab/tests/released/make.py` has a released build write a stopped cluster, a crashed one and
a backup, and records its answers. The archives of 0.1.0 take 1.8 MB, and five tests open them in
10 s.

- **The tests do not use the lab.** It writes configs anew, so the released configs would never be
  read. The tests change only the ports, and start the nodes themselves.
- **The nodes' clocks were two years slow.** So the very first run opened the data at a much later
  date, and a machine whose own date is a little early is no special case.
- **The leader's log must not be what saves the last writes.** With all five folders, the old leader
  has the longest log and wins. A second test deletes its folder, so that only witnesses have them.
- Two guesses were wrong. Nodes that are stopped together leave no `stopped` note, so the script
  stops them in turn. And only the three named witnesses held records, not all five.

A folder of format 10 is taken over by rewriting its `FORMAT` file, after the log and the store have
opened and before anything is saved. So 0.1.0 can still use a folder that the new program failed to
open. The price is that every form of 0.1.0 has to stay readable.

## Pins

| Way | For | Against |
|---|---|---|
| Samples written by hand | Exact bytes | Some 390 variants to write, and a new one is forgotten unless a `match` lists them all again |
| The declarations, parsed from the source | No upkeep, and sees private types | No bytes, so it cannot show that old data still decodes, and it is blind to hand-written `Serialize` |
| The `serde-reflection` crate | A library | As far as we know it, it wants one form for each type name, and we have several `Request`s and `Record`s. Not tried |
| **A `Deserializer` that makes up values** | Real bytes through the real encoder, and each variant is found by itself | 280 lines of our own, and somebody must name each root type |

We chose the last. A scan of the sources for `derive(Serialize)` covers its weak point, by failing
if a type is in no pin. Its first run found six types that derived it for nothing. The pins of 0.1.0
are about 1,000 lines. They were made before any form had changed.

Bytes alone are not enough. `Op::Age(u64)` and `Op::Expiring(u64)` could swap places, and each old
sample would still decode and encode to itself. So the pins also hold names, and a stored variant
must keep its number, and stored fields their order. A hand-written `Serialize` that swaps two
fields of one type in both directions still gets past them. Only the released data can catch that.

Cells and programs are laid out by hand, so they are pinned by running short stories of commands.
Each release's commands are also run again by today's executor and must give the same replies, since
a witness may hold a write that an older program acknowledged.

## Review

Somebody who had not written this had 0.1.0 serve 90 clients and the market workload, stalled its
log, killed every node, and started this program on the folders. In six runs, with five regions and
with three of two nodes, every acknowledged write was there. Repeated tokens got their first
replies, also from scripts that read `TIME`, and every wallet had the sum of its trades.

We then changed numbers in the code one at a time. The pins missed those that no story uses: the
prefixes of flush marks and restored tokens, several kinds of program, and the steps of a restore.
By reading we also found the watermark's file and the history that follows a snapshot. All are
pinned now. A number that is added by hand must be added to `crates/commands/src/pins.rs` too.
