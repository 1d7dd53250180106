"""For the tests that need release 0.5.0. ONETRIP_RELEASES must have its programs in 0.5.0/."""

import os

import lab

OLD = os.path.join(os.environ.get("ONETRIP_RELEASES", ""), "0.5.0")
if not os.path.isdir(OLD):
    lab.not_set_up("ONETRIP_RELEASES does not have the programs of 0.5.0")
BEGIN_ON_OLD = ["--server", f"{OLD}/onetrip"]


def upgrade(cluster: lab.Lab, *names: str) -> None:
    """Restarts these nodes with the new program, one by one. It does not finalize."""
    for name in names:
        cluster.fault("term", name)
        cluster.fault("install", "--server", f"{lab.BIN}/onetrip", name)
        cluster.fault("start", name)
        cluster.ask(name, "SET", "upgraded", 1)
