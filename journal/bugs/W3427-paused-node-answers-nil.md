# W3427: a pop at a node that is out of touch answers nil beside an element

This bug is open, and no fix was tried. A test of the fixes to blocking pops found it.
`try_and_wait` times out with no sign that the pop was still in line. It should try once more unless
each of its places is on a line that has answered lately. A batch's pop at a removed node got
`UNKNOWN` before the fix of D2801, and now gets nil too. The test is
`known-issues/slow/W3427-paused-node-answers-nil.py`.
