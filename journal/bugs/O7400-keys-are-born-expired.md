# O7400: a key that had waited to be written was born expired

**Who found it.** An outside test that ran a game's libraries unchanged.

**How it showed.** A rate limiter of 5 a second admitted 40 calls of 40, and `SET lock NX PX 1000` answered OK to all 40
callers. It took only connections that shared untagged keys.

**Cause.** A time to live counted from when the gateway sent its command, up to 2 s back, while keys expired by the
leader's date. A chain can wait over a second for its turn. Any other wait did the same, such as a paused leader.

**Fix.** A decision counts from its leader's date. So does a plain write that would otherwise lose more than 250 ms
or an eighth of the life, and it then takes the ordered path. [One date](../one-date.md) has the options.

**Test.** The scenario `time_to_live_counts_from_when_a_write_runs`, which catches `SpanCountsFromSend`,
`a_lock_has_one_holder_however_long_its_callers_have_waited` and
`a_write_in_time_ends_no_sooner_than_the_late_one_ahead_of_it`.

**Cost.** A write whose time to live is under eight times its way to the leader takes the ordered path, and runs twice there.
