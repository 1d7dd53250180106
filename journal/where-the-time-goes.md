# Where the time goes

## The questions

One machine has no network between its nodes, and no node with dozens of peers. So only many can say:

1. Five machines and their generators: do the script, TLS and the sampling work, and how much disk is there?
2. Forty: at 600,000 writes a second with TLS, how much of a write's time over the floor, and of the machines' time,
   goes to computing, sending, the disk and waiting? What does a leading node's loss of power add?
3. 175: do two billion keys load, hold that rate with logins, and verify? Which machines are last, and why?
