# Staying at the floor on a network that loses packets

With packets of 1,500 bytes, 0.5.0 falls seconds behind at 0.01% of loss ([the baseline](real-packets.md)).
