# T751: the simulator's own probes overload a tiny log (the change was undone)

## How it showed

Seed 26202478 failed `Progress`, as [H755](H755-a-full-log-serves-near-gateways-first.md) describes.
The judge calls that cluster calm, though its own probes fill the log.

## What was changed

If the third round of probes had both filled a log and got some writes through, the fourth sent its
writes one at a time, 1.1 s apart. The seed then passed.

## The review

That judge was not as strict, so the earlier one is back, unchanged. Starvation was planted in a
cluster with a log of 500 bytes, by losing every write of one gateway.

| Gateways | The earlier judge | The gentler one |
|---|---|---|
| 8 | It passes up to 5 s of starvation. | It passes up to 5 s. |
| 12 | It fails the run, even with no starvation planted. | It passes up to 9 s. |
| 16 | It fails the run, even with no starvation planted. | It passes up to 14 s. |

With 12 and 16 gateways, the gentler judge also passed a gateway that could write only while no other
did. The earlier one does ask much of a tiny log, but a check that cannot see unfairness there is no
replacement for it. The seed's behaviour is a known issue instead.
