# H7754: a dead name server was taken for a deleted name

**Who found it.** An outside test of the machines around a node.

**How it showed.** With `hosts: files dns myhostname`, a cut of 8 s beside a dead name server stopped the cluster
until the server was back.

**Cause.** A look-up fails as its last source did, which said that there was no such name. Nodes then forgot each
other's addresses.

**Fix.** Before it forgets an address, a node asks the name servers itself, and goes only by their own denial.

**Test.** `only_a_name_servers_own_word_makes_nodes_forget_a_name`.

**Cost.** One more query when a known name fails. With a C library older than glibc 2.34, an address is kept until its
name has another.
