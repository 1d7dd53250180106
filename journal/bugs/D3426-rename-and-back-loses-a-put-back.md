# D3426: renaming a queue and renaming it back loses a put-back

This bug is open, and no fix was tried. A test of the fixes to blocking pops found it, with no
fault. The first `RENAME` leaves the loan at the old name, and the second ends it, though it
replaces nothing. A loan should outlast a write to a key that is absent. The test is
`known-issues/slow/D3426-rename-and-back-loses-a-put-back.py`.

The same test removed a paused node that still ran 0.4.0, which lost 16 put-backs.
