# Pacing a node once

The measurements of this design are still being taken. It replaces the rule of [pacing.md](pacing.md)
and the lending of [extra-threads.md](extra-threads.md).
