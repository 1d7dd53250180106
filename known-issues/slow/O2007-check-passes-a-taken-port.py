"""`serve --check` passes a config whose new address another program holds, so the guide's "check && restart" takes
the node down."""

import socket
import subprocess
import time

import lab

with (
    lab.Lab("check-port", "single-node", workers=1, io_threads=1) as cluster,
    socket.create_server(("127.0.0.1", 0)) as other_program,
):
    node, address = cluster.node(0), f"127.0.0.1:{other_program.getsockname()[1]}"
    if lab.CONTROL:
        other_program.close()
    text = open(node["config"]).read()
    with open(node["config"], "w") as config:
        config.write(text.replace(f'http_listen = "{node["http"]}"', f'http_listen = "{address}"'))
    if address not in open(node["config"]).read():
        lab.not_set_up("could not edit http_listen")

    check = subprocess.run(
        [f"{lab.BIN}/onetrip", "serve", "--config", node["config"], "--check"], capture_output=True, text=True
    )
    print(f"--check exits with {check.returncode}:", (check.stdout + check.stderr).strip())
    if check.returncode:
        lab.verdict(False, "the check refuses the config, so the node is not restarted")
    cluster.fault("term", node["name"])
    while cluster.alive():
        time.sleep(0.1)
    cluster.fault("start", node["name"])
    reply = cluster.ask(0, "SET", "gold", 1, seconds=10)
    last_line = cluster.logs().strip().splitlines()[-1]
    lab.verdict(
        not cluster.alive(),
        f"the check passed, and after the restart a write got {reply!r}"
        + ("" if cluster.alive() else f". The node has exited: {last_line}"),
    )
