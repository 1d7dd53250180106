# W7606: the proxy let libraries' repeats through, and an abandoned write land late

**Who found it.** An outside test of the proxy.

**How it showed.** In six ways. A `SET` whose repeat had got `UNKNOWN` overwrote the client's next `SET`, for 16 of 16 players. A busy
ioredis that gave up after 2 s had 401 of 1,821 writes applied twice. So had redis-py's pipelines at their third send,
and across a clean restart of the proxy if they ended with a pop. So had ioredis's `EVALSHA`, which it sends again as `EVAL`,
and the first 55,851 writes of a pipeline of 150,000.

**Cause.** The refusal came at once, while the first send could still run. A hang-up counted only after 20 ms of silence or a write
of 4 s. And a refusal used up its record, though the library might never read it. A stop left a pop unanswered, and a
fingerprint was of the raw bytes. A long pipeline's beginning was forgotten, and its hang-up lay behind input that was not read.

**Fix.** Abandoned writes share their connection's fate. A write with the same words waits for that, and holds up those behind it.
Any write that has been unanswered for 20 ms counts at a hang-up. If the client was still sending, and then takes all its replies
without a reset, it had only closed its own half, and its records are dropped. A refused write is recorded like any other.
A script counts by its digest, and a stop answers all of a pipeline that has a write. Of a long pipeline's beginning it keeps
samples, and it reads on while a write is overdue.
Going on with the abandoned repeats would answer sooner, but would let a write land a minute after its library gave up.

**Test.** `a_librarys_repeat_is_refused_each_time_and_only_once_its_first_send_is_over`, `a_library_that_sends_until_it_gives_up_has_its_repeat_refused`,
`a_script_that_is_sent_again_with_its_source_is_refused`, `a_stop_answers_all_of_a_pipeline_whose_write_has_run`,
`the_forgotten_beginning_of_a_pipeline_is_known_when_it_comes_again` and `a_write_waits_for_the_fate_of_each_that_it_may_repeat`.

**Cost.** The refusal can take `request_timeout_ms` and a second. A library that runs out of tries meanwhile raises its own timeout, and its
write may take effect for the rest of that time. [A quicker hang-up is still missed](O7610-proxy-misses-a-librarys-repeat.md).
