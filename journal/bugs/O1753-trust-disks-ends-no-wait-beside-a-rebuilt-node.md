# O1753: `trust-disks` succeeds beside a rebuilt node, and ends no wait

An outside test let one region of three be fenced, built a second one's machine anew, and started
both. The command succeeded, but the shard went on waiting. `--lost` was refused, with the advice to
empty a folder that was empty already.

## The cause

Both go by whether a node is up, and not by whether it still has its voter.

## What was done

The refusal and the guide now say what works, which is to stop that node and name it as lost.

## What is still open

The plain command still succeeds there. `Node::note_fences` and the check of `--lost` should compare
the voter's id with the disk that its node runs on. The simulator's operator hides this, since it
names such a node as lost while it runs.
