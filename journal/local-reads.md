# Local reads

A read took 90 to 175 ms, and games make two or more for each write. [The protocol's
page](../docs/protocol/leases.md) has the rules by which a tag's home region now answers them.
