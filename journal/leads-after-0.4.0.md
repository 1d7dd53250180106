# Leads and debts from the fixes to 0.4.0

The open bugs are in [the known issues](../docs/known-issues.md). This page has what was only
suspected, and where the checks of the fixes fall short.

## Leads that nobody has shown

- The promise check's seed 70330 excused a shard's wait of 12.5 s after all but one region had restarted,
  since the machine was short of cores. Nobody traced it.
- A read-only user's 64 deep pipelines can take all of a node's places for bulk loads. A writer's loads
  that begin together would then be refused in part.
- Of two runs of `--match` at once, one fails after two minutes.
  `status` does not show a closed tag.
- A node whose subscribers take over a minute for a megabyte of another's messages may have that line
  closed as stalled, and lose the rest. Two tries through the lab's proxies lost nothing.
- A record of pops lacked five jobs, whose callers without `ONCE` had hung up while all nodes were
  killed again and again. Their nodes may have died before the put-back, but nobody traced that.
- Salvage fails at one damaged entry, though another folder has it. It names the node, so that the
  operator can leave that folder out.
- Rollbacks of 400,000 cells took 70 to 140 s on a crowded machine with a timeout of 3 s.
- At a load average of 600, the fault check once found contended trades stuck for 30 s.
- Fixed since: an earlier repeat of `ONCE FCALL` in a paused node could run after a later one was told that the
  function is missing ([D3591](bugs/D3591-late-first-send-runs-after-noscript.md)).
- The tool shows an active version of 0.3 as 0.4, and one that runs for long may keep an old authority.
- A package's repeated flush or change of functions gets `UNKNOWN` for about 30 s after finalizing too.
- One run of pipelines with missing scripts beside nodes of 0.4.0 had 53 wrong replies. They went away with
  the scripts loaded, which fits that release's D2604, but nobody traced them.
- Not tried: `--lost` beside 0.4.0.

## Leads that were traced for 0.6.0

- **The last five requests of a pipeline across shards once got `TRYAGAIN`.** No missed wake-up in
  `transaction/schedule.rs` can do that, since each tick wakes every waiting job and every attempt that is
  ready. It fits [a pipeline that waits for itself](bugs/H900-some-commands-join-no-batch.md#what-remains) on a
  crowded machine, but it never repeated.
- **Commands across shards shared one mark of a timeout.** That was real. A held command is now refused only
  if it needs all the shards that the latest timeouts have in common (`driver/src/admission/suspects.rs`).
- **A read across shards got `UNKNOWN`** if its time ended during its decision. It now gets `TRYAGAIN`.
- **Lowering `request_timeout_ms`** gives no early `UNKNOWN`. Each of the four places that give a write up
  waits for its deadline, and has a test of that.
- **A fast oscillator** drags its peers' `Uptime` forward, and that counts as sleep. It ends deadlines and held
  leases early. Tokens, the wait for another's lease and the timestamps that a node shows go by the time awake,
  so nothing is cut short that must last, and the error does not spread. A gateway that is dragged further
  than its leader could say `UNKNOWN` while the write may still run, but only at 2.5% of drift, which is its
  margin. A peer that gains a second during one silence restarts the node. Both lie beyond what is assumed.
- **A failed `BITFIELD OVERFLOW FAIL` aborts a watch** of a missing key. It creates the key, here as in Redis, so
  the abort is right. It is among the listed differences.
- **Seed 300258 with `--forgetful`** once left a shard without a leader. That schedule fences a voter after one
  election timeout in place of 30 s. The leader fenced one whose disk had just recovered, as its own links to
  both followers failed, and the other then needed that vote. It is the known wait for a region that is fenced
  early, and no answer was wrong.

## What 0.4.0 did, and this release does not

- The tools of 0.4.0 cannot read a finalized cluster's status, since it names the version 0.5.
- A change of functions takes 9 s before finalizing, and while a node has just fallen silent or
  restarted. An `FCALL` that is pipelined behind it can then time out.

## Tests that are missing

- Many of the earlier new tests with processes were repeated only some dozens of times.
