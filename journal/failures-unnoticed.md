# Failures that players should not notice

## The question for real machines

On one machine 0.3.0 rides out a leading node's death and return: the slowest writes took 0.93 and
0.86 s (`scripts/rehearse kill 32000 --nodes-per-region 2`, 14 cores). On forty they took 9 and 17 s.
The lab's proxy ends each TCP connection at once, and this kernel has no `netem`, so one machine
cannot say how much of that difference is TCP over distance. Ten machines can.
