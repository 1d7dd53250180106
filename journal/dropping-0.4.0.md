# Dropping 0.4.0, and a release number in each request

## The problem

About 45 places asked whether the active version was 0.5, and the gateway had eight rules for repeats
whose first send a node of 0.3.0 or 0.4.0 might have had. The redesigns of pops, functions and order
were about to edit the same files. A request's byte of flags was also full, so no result could change.

## What an old cluster becomes

Folders of every release must still open after a stop. Their maps say "0.3", "0.4" or nothing.

| Option | Verdict |
|---|---|
| Keep a variant for them that nothing asks about | Every `match` on the version would carry it, and `status` would show a version whose behaviour is gone. |
| Read them as 0.5 | Chosen, as 0.5.0 did with 0.3. |

Our first thought was that a cluster of 0.5.0 that had never been finalized could then upgrade node by
node too, as if some nodes had heard of the raise early. It cannot. Its gateways send the old form of a
waiter and its nodes the old news of a full disk, which this release no longer handles, so pops would
hang. A node with such a map therefore accepts only peers of its own release, and logs why. Its folder
gets format 14, so it can still go back to 0.5.0.

## Repeats across a stop

A package may repeat a batch that 0.4.0 ran before the stop. The shortest rule would refuse every
repeat for the first 20 s after such a takeover. We rejected that, since a cluster that has just
started answers `TRYAGAIN` to its first writes, and their repeats would end in doubt. One predicate is
left, `EarlierReleases::may_have_had`, and only effects, messages, calls and watches ask it. A watch
is simply lost, which deleted the late marks and their questions to tokens. The first change of an old
map's config stamps it with a date, so that a node which restarts afterwards still doubts.

The review advised deleting the second fingerprints too. They stay, since tokens are stored data, and
a repeat of a `#!lua` script from a backup of 0.4.0 should get its first reply.

Under version 0.4 a witness reported its freezes in heartbeats, and a replay corrected dates by them.
Version 0.5 never set that field, so the correction went too, from the node to the executor.

## The release number

| Option | Verdict |
|---|---|
| New kinds of program | Some twenty places match on the two kinds, and a missed one would fail silently. |
| Write the new header, and rewrite it for old peers | Commands also travel in waiters, stale reads and relays. A missed route would send it to 0.5.0. |
| A marker in the byte of flags, then a number and the options | Chosen. A request is of the old form until the gateway stamps it. |

The marker is a value that no release wrote. It costs two bytes a request, and one more move of the
program in the gateway. The simulator now fails if such a request is sent before finalizing.

`onetrip-lab experiment upgrade` from the real 0.5.0 passed on this code, with 803,775 requests.
