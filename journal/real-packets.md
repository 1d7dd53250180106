# A network with real packets in the lab

The delay proxies carry a stream of bytes, and the hired machines had packets of 60,000 bytes. Neither
shows what TCP does about loss, which is where 0.5.0 fails on an ordinary network.

| Option | Verdict |
|---|---|
| `tc netem` | The kernel that we test on lacks it. |
| `wirefilter` between tap devices | Not tried. It takes a system call for each packet, and one link here has 20,000 a second. |
| One thread between TUN devices, which passes the kernel's runs of packets on whole | Chosen. It cuts a run only around a lost packet. |

The namespaces have no names, so nothing is left if the lab is killed. The nodes run as `nobody`,
because root may choose any congestion control and a deployed node may not. That showed something at
once: where the machine's default is BBR, a namespace cannot make CUBIC its default, and a node's own
choice of it fails silently. The default of `deploy/` is therefore put on the namespace's route.

## The baseline

These are single runs of 0.5.0 without link-time optimisation, on eight cores of which others took 18%.
Each offered 5,000 writes a second, and 13 MB/s of large SETs. The wire was under 1 ms late at p99.

| Experiment | Result |
|---|---|
| `lossy-links`, no loss | p50 was 4.2 ms over the floor, and p99 10.7. |
| `lossy-links`, 0.01% | p50 was 99 ms over the floor, and p99 7,230. Nothing was refused. |
| `narrow-link` | The link carried 99.9 of its 100 Mbit/s, and dropped 0.07% of the packets. |
| `cold-failover` | The slowest write took 1,572 ms, and 993 with `initcwnd 1000`. |
