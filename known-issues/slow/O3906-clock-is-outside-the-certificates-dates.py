"""A node exits at its start if its clock is outside its certificate's dates. Needs `openssl`."""

import subprocess
import time

import lab
from _clocks import ClockNodes

NEW_CERTIFICATE = "openssl req -x509 -newkey rsa:2048 -nodes -days 1"
FOR_A_NODE = (
    "-CA ca.pem -CAkey ca.key -addext basicConstraints=CA:FALSE -addext subjectAltName=DNS:node.onetrip.internal "
    "-addext extendedKeyUsage=serverAuth,clientAuth"
)
TLS = {"tls_ca": "ca.pem", "tls_cert": "node.pem", "tls_key": "node.key", "resp_tls": False}

with ClockNodes("dates", {"a-1": None}, **TLS) as cluster:
    for name, more in ("ca", ""), ("node", FOR_A_NODE):
        command = f"{NEW_CERTIFICATE} -subj /CN={name} -out {name}.pem -keyout {name}.key {more}"
        subprocess.run(command.split(), cwd=cluster.dir, check=True, capture_output=True)
    time.sleep(1)
    cluster.start("a-1")
    cluster.must(0, "SET", "gold", 1)
    cluster.end("a-1")
    cluster.step("a-1", 0 if lab.CONTROL else -3600)
    cluster.start("a-1")
    time.sleep(5)
    has_exited = cluster.running["a-1"].poll() is not None
    lab.verdict(has_exited, cluster.logs().strip().splitlines()[-1] if has_exited else "the node runs")
