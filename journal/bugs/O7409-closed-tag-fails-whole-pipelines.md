# O7409: a closed tag had other keys' commands refused

**Who found it.** An outside test of features in combination. The case of a dependent command was found by reading.

**How it showed.** During `restore --match`, one pipelined command on the closed tag got up to all the others `TRYAGAIN`.

**Cause.** The gate refused the whole step, and the coordinator failed every job in that shard, or all jobs if that shard
was to decide. And it never recognised the gate's refusal of a plain command, so the rest of a batch ran behind that.

**Fix.** The refusal names the tag, and only its commands fail. A shard's other refusals fail only the commands that
need that shard.

**Test.** `a_closed_tag_refuses_only_its_own_commands` and
`a_gates_refusal_of_a_lone_command_stops_those_that_depend_on_it`.

**Cost.** A new variant of a step's reply.
