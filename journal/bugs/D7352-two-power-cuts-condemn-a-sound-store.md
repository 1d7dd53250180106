# D7352: two power cuts condemned a sound store

**Who found it.** A rehearsal of `./test`, after release 0.6.0 had been built. Its report spoke only of "a real store bug". We identify it
by [the journal of that run](../promises-of-0.6.0.md#two-power-cuts-and-an-abandoned-manifest). **Release 0.6.0 has it,** and by its code so does 0.5.0.

**How it showed.** `a_power_cut_in_a_round_of_erasure_is_no_damage` failed 10 runs of 14. No answer is wrong, but the node takes its folder
for damaged. It is rebuilt, or with one region does not start.

**Cause.** One cut left a new manifest half written. A second, during the next start, kept the new `CURRENT` and lost the manifest that it
named. The start after that went back to the newest older manifest, which was the half-written one.

**Fix.** A start first deletes any manifest that `CURRENT` never named.

**Test.** `a_manifest_that_was_never_finished_does_not_stand_in_for_a_lost_one`.

**Cost.** None.
