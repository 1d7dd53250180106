"""Runs unchanged Redis libraries through `onetrip proxy`, while nodes die and their region is cut off.

    proxied.py BUILT LIBRARIES

Each program in wallets/ has eight players, and no token, retry or option. A player keeps adding one to a
wallet: by a command, a script, a pipeline, and a block that also pays a guild. It prints the wallet's name
and what the reply says is in it, or `unknown` if it was told that and goes on with another wallet.
"""

import contextlib
import json
import os
import subprocess
import sys
import tempfile
import threading
import time
from collections import Counter
from pathlib import Path

import redis
from servers import PASSWORD, reserve_port, start, until

BUILT, LIBRARIES = sys.argv[1:]
PLAYERS = 8
PROGRAMS = {
    "py": [sys.executable, "-B", Path(__file__).parent / "wallets/wallet.py"],
    "node": ["node", f"{LIBRARIES}/wallets/wallet.mjs"],
    "java": ["java", "-XX:+UseSerialGC", "-cp", f"{LIBRARIES}/wallets:{LIBRARIES}/lettuce/*", "Wallet"],
    "c": [f"{LIBRARIES}/wallets/wallet"],
}


class Game:
    def __init__(self, stack, name, port):
        self.name, self.wallets, self.in_doubt, self.wrong = name, Counter(), set(), []
        self.process = subprocess.Popen([*PROGRAMS[name], str(port)], stdout=subprocess.PIPE, text=True)
        stack.callback(self.process.kill)
        self.reader = threading.Thread(target=self.read, daemon=True)
        self.reader.start()

    def read(self):
        for wallet, gold in map(str.split, self.process.stdout):
            if gold == "unknown":
                self.in_doubt.add(wallet)
                continue
            self.wallets[wallet] += 1
            if gold != str(self.wallets[wallet]):
                self.wrong.append(f"{wallet} had {gold} after {self.wallets[wallet]} payments")

    def has_paid(self, count):
        assert not self.wrong, self.wrong[:5]
        assert self.process.poll() is None, f"the {self.name} program has failed"
        return sum(self.wallets.values()) >= count

    def audit(self, store):
        """Each player may have had one payment under way."""
        wallets = sorted({*self.wallets, *self.in_doubt})
        *found, guild = (int(gold or 0) for gold in store.mget(*wallets, f"{self.name}-guild"))
        for wallet, gold in zip(wallets, found, strict=True):
            assert gold - self.wallets[wallet] in (0, 1), f"{wallet} has {gold} after {self.wallets[wallet]} payments"
        assert not self.wrong and guild == sum(gold // 4 for gold in found), f"the {self.name} guild has {guild}"
        print(f"{self.name}: {sum(found)} payments are exact, and {len(self.in_doubt)} were left in doubt")


with contextlib.ExitStack() as stack:
    folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
    lab = [f"{BUILT}/release/onetrip-lab"]
    options = f"--topology three-regions --nodes-per-region 2 --base-port 0 --set shards=4 --tls --password {PASSWORD}"
    supervisor = start(stack, *lab, "up", "--dir", folder, *options.split())
    until(lambda: supervisor.poll() is not None or (folder / "cluster.json").exists())
    cluster = json.loads((folder / "cluster.json").read_text())
    first, second = (node for node in cluster["nodes"] if node["region"] == "us-east")
    port = reserve_port(stack)
    os.environ.update(ONETRIP_PASSWORD=PASSWORD, ONETRIP_TLS_CA=cluster["login"]["tls_ca"])
    start(stack, f"{BUILT}/release/onetrip", "proxy", "--listen", f"127.0.0.1:{port}", "--to", first["resp"])
    store = redis.Redis(port=port, socket_timeout=90)

    def answers():
        with contextlib.suppress(redis.ConnectionError):
            return store.ping()

    until(answers)
    games = [Game(stack, name, port) for name in PROGRAMS]

    def play(seconds=0):
        goals, end = [sum(game.wallets.values()) + 4 * PLAYERS for game in games], time.monotonic() + seconds
        until(lambda: all(map(Game.has_paid, games, goals)) and time.monotonic() > end)

    play()
    for fault, remedy in [
        (["kill", first["name"]], ["start", first["name"]]),
        (["cut", first["region"]], ["heal"]),
        (["pause", second["name"]], ["resume", second["name"]]),
        (["kill", first["name"], second["name"]], ["start", first["name"], second["name"]]),
    ]:
        for words in (fault, remedy):
            subprocess.run([*lab, "fault", "--dir", folder, *words], check=True, stdout=subprocess.DEVNULL)
            play(seconds=3)
    for game in games:
        game.process.kill()
        game.reader.join()
        game.audit(store)
