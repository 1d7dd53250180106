# Leads and debts from the fixes to 0.4.0

The open bugs are in [the known issues](../docs/known-issues.md). This page has what was only
suspected, and where the checks of the fixes fall short.

## Leads that nobody has shown

- The promise check's seed 70330 excused a shard's wait of 12.5 s after all but one region had restarted,
  since the machine was short of cores. Nobody traced it.
- Once, with no fault on a crowded machine, the last five requests of a pipeline across shards got
  `TRYAGAIN`. A missed wake-up in `transaction/schedule.rs` would do that. It did not repeat.
- A read-only user's 64 deep pipelines can take all of a node's places for bulk loads. A writer's loads
  that begin together would then be refused in part.
- An oscillator that is faster than is assumed drags its peers' `Uptime` forward. By our reading that
  counts as sleep, and so only ends deadlines and leases early.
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
- An earlier repeat of `ONCE FCALL` that lies in a paused node may run after a later one was told that the
  function is missing ([D3591](bugs/D3591-late-first-send-runs-after-noscript.md)).
- Commands across shards share one mark of a timeout, so a pipeline's held commands may be refused although
  their own shards are healthy.
- A read across shards that is being decided as its time ends gets `UNKNOWN`, where `TRYAGAIN` would do.
- Lowering `request_timeout_ms` may answer `UNKNOWN` before a pending write's deadline.
- A failed `BITFIELD OVERFLOW FAIL` on a missing key aborts a watch, which it does not in Redis.
- The tool shows an active version of 0.3 as 0.4, and one that runs for long may keep an old authority.
- A package's repeated flush or change of functions gets `UNKNOWN` for about 30 s after finalizing too.
- One run of pipelines with missing scripts beside nodes of 0.4.0 had 53 wrong replies. They went away with
  the scripts loaded, which fits that release's D2604, but nobody traced them.
- Not tried: `--lost` beside 0.4.0.

## What 0.4.0 did, and this release does not

- The tools of 0.4.0 cannot read a finalized cluster's status, since it names the version 0.5.
- A change of functions takes 9 s before finalizing, and while a node has just fallen silent or
  restarted. An `FCALL` that is pipelined behind it can then time out.

## Tests that are missing

- Many of the earlier new tests with processes were repeated only some dozens of times.
