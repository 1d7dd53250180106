"""`restore --match` keeps a key that was made from the data that it undoes."""

import socket
import subprocess
import threading

import lab


def proxy(address, before_block):
    listener = socket.create_server(("127.0.0.1", 0))

    def pump(source, sink):
        try:
            while data := source.recv(1 << 16):
                if b"MULTI" in data and before_block:
                    before_block.pop()()
                sink.sendall(data)
        except OSError:
            pass

    def serve():
        while True:
            near, far = listener.accept()[0], socket.create_connection(address.split(":"))
            for ends in (near, far), (far, near):
                threading.Thread(target=pump, args=ends, daemon=True).start()

    threading.Thread(target=serve, daemon=True).start()
    return f"127.0.0.1:{listener.getsockname()[1]}"


with lab.Lab("spared", workers=1, io_threads=1) as cluster:
    conn = cluster.conn()
    conn("SET", "{bob}:inventory", "stick")
    if cluster.tool("backup", "--to", f"{cluster.dir}/backup").returncode:
        lab.not_set_up("no backup")
    conn("SET", "{bob}:inventory", "stolen crown")
    writes = [lambda: conn("COPY", "{bob}:inventory", "{bob}:stash")]
    if lab.CONTROL:
        writes.pop()()
    run = subprocess.run(
        [
            f"{lab.BIN}/onetrip",
            "restore",
            "--from",
            f"{cluster.dir}/backup",
            "--match",
            "{bob}*",
            "--at",
            proxy(cluster.node(0)["resp"], writes),
        ]
    )
    if run.returncode or writes:
        lab.not_set_up("the restore failed, or sent no block")
    stash = conn("GET", "{bob}:stash")
    lab.verdict(stash, f"after the restore, the stash holds {stash}")
