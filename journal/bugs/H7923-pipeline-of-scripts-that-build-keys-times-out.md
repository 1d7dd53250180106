# H7923: a pipeline of scripts that build keys times out

**Who found it.** An outside test of the fixes to chains.

**How it shows.** Each script on an untagged key that builds another key takes 250 ms in a pipeline, so those after about the 40th get
`TRYAGAIN`. After `READONLY ms` that now happens on a single key too, which the fix of O7403 brought.

**Cause.** Such a job fits no shared attempt, so it costs a failed attempt and then a request of its own.

**Status.** It is open, and was not attempted. An attempt should fetch built keys.

**Test.** `known-issues/slow/H7923-pipeline-of-scripts-that-build-keys-times-out.py`.
