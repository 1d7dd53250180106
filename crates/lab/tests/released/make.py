#!/usr/bin/env python3
"""Has a released build write the data that later builds must open.

    make.py PROGRAMS OUT [--base-port P] [--only backup|stopped|crashed]

PROGRAMS is the folder with that build's `onetrip` and `onetrip-lab`. Each archive in OUT holds what
the build left behind, and `expected.json`, which says what it had answered. That file spells bytes
as the characters from U+0000 to U+00FF.

The nodes' clocks are set two years back, so that every test opens the data long after it was written.
"""

import argparse
import contextlib
import hashlib
import json
import random
import shutil
import socket
import subprocess
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

random.seed(1)

Command = list[str]
Json = Any

PASSWORDS = {"default": "admin-password", "game": "game-password", "audit": "audit-password"}
YEAR_2200_MS = "7258118400000"
BUY = """
    if tonumber(redis.call('GET', KEYS[1])) < tonumber(ARGV[2]) then return false end
    redis.call('HSET', KEYS[2], ARGV[1], cjson.encode({price = tonumber(ARGV[2])}))
    return redis.call('DECRBY', KEYS[1], ARGV[2])"""
FILL_STREAM = "for n = 1, ARGV[1] do redis.call('XADD', KEYS[1], n .. '-1', 'gold', n) end"
BUY_SHA = hashlib.sha1(BUY.encode()).hexdigest()
# A replay must draw the same number as the first run.
LOOT = "local n = math.random(1000000) redis.call('SET', KEYS[1], n) return n"
TRADE = "redis.call('DECR', KEYS[1]) return redis.call('INCR', KEYS[2])"
LIBRARY = """#!lua name=shop
redis.register_function('pay', function(keys, args) return redis.call('INCRBY', keys[1], args[1]) end)"""
PAST_CLOCK = """
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec *now) {
    int result = syscall(SYS_clock_gettime, clock, now);
    if (result == 0 && clock == CLOCK_REALTIME) now->tv_sec -= 2 * 365 * 86400;
    return result;
}"""


class Connection:
    def __init__(self, address: str) -> None:
        host, port = address.split(":")
        self.socket = socket.create_connection((host, int(port)), timeout=30)
        self.input = self.socket.makefile("rb")
        assert self.call(["AUTH", PASSWORDS["default"]]) == "OK"

    def call(self, command: Command) -> Json:
        words = "".join(f"${len(word)}\r\n{word}\r\n" for word in command)
        self.socket.sendall(f"*{len(command)}\r\n{words}".encode("latin-1"))
        return self.receive()

    def receive(self) -> Json:
        line = self.input.readline().decode("latin-1")
        if not line or line[0] == "-":
            raise ConnectionError(line)
        kind, text = line[0], line[1:-2]
        if kind == "+":
            return text
        if kind == ":":
            return int(text)
        if text == "-1":
            return None
        if kind == "$":
            return self.input.read(int(text) + 2)[:-2].decode("latin-1")
        return [self.receive() for _ in range(int(text))]


def wait_until(is_so: Callable[[], object]) -> None:
    deadline = time.monotonic() + 120
    while not is_so():
        assert time.monotonic() < deadline, "waited too long"
        time.sleep(0.1)


class Lab:
    def __init__(self, programs: Path, folder: Path) -> None:
        self.programs, self.folder = programs, folder
        self.tokens: list[Json] = []

    def nodes(self) -> list[Json]:
        return list(json.loads((self.folder / "cluster.json").read_text())["nodes"])

    def names(self) -> list[str]:
        return [node["name"] for node in self.nodes()]

    def connect(self, node: int = 0) -> Connection:
        return Connection(self.nodes()[node]["resp"])

    def fault(self, *words: str) -> None:
        command = [str(self.programs / "onetrip-lab"), "fault", "--dir", str(self.folder)]
        subprocess.run([*command, *words], check=True)

    def tool(self, *words: str) -> str:
        env = {"ONETRIP_PASSWORD": PASSWORDS["default"], "ONETRIP_AT": self.nodes()[0]["resp"]}
        command = [str(self.programs / "onetrip"), *words]
        return subprocess.check_output(command, cwd=self.folder, env=env, text=True)

    def status(self) -> Json:
        with contextlib.suppress(subprocess.CalledProcessError):
            return json.loads(self.tool("status", "--json"))
        return {"serving": False}

    def settle(self) -> None:
        def is_idle() -> bool:
            status = self.status()
            is_whole = status["serving"] and status["whole"] and status["settled"]
            return bool(is_whole) and not any(node["witness_records"] for node in status["nodes"])

        wait_until(is_idle)

    def once(self, connection: Connection, *commands: Command) -> None:
        """Sends a command, or several as a block, under a new token."""
        once = ["ONCE", f"token-{random.getrandbits(64):x}"]
        sends = (
            [once + commands[0]] if len(commands) == 1 else [["MULTI"], *commands, once + ["EXEC"]]
        )
        self.tokens.append({"sends": sends, "reply": [connection.call(send) for send in sends][-1]})

    def changes(self) -> list[Json]:
        """What the feed gives after `feed.cursor`, which stays where it is."""
        shutil.copy(self.folder / "feed.cursor", self.folder / "spare")
        lines = self.tool("feed", "--cursor", "spare", "--exec", "cat").splitlines()
        return [json.loads(line) for line in lines]


@contextlib.contextmanager
def running(options: argparse.Namespace, regions: list[str], *settings: str) -> Iterator[Lab]:
    with tempfile.TemporaryDirectory(dir="/tmp", prefix="onetrip-") as name:
        folder, programs = Path(name), options.programs.resolve()
        library, topology = folder / "past.so", folder / "topology"
        compiler = ["cc", "-shared", "-fPIC", "-xc", "-", "-o", str(library)]
        subprocess.run(compiler, input=PAST_CLOCK, text=True, check=True)
        delays = [[0 if near == far else 10 for far in regions] for near in regions]
        topology.write_text(f"regions = {json.dumps(regions)}\nrtt_ms = {delays}\n")
        users = []
        for user, access in [("game", "read-write"), ("audit", "read-only")]:
            hashed = subprocess.check_output(
                [programs / "onetrip", "password"], input=PASSWORDS[user], text=True
            )
            users.append(
                f'{{name = "{user}", access = "{access}", password_hash = "{hashed.strip()}"}}'
            )
        settings += (
            f"users=[{', '.join(users)}]",
            "cluster_secret=secret-of-a-test-cluster",
            "shards=4",
        )
        settings += (
            "workers=1",
            "io_threads=1",
            "memory_mb=1024",
            "once_ttl_s=86400",
            "feed_retention_s=86400",
        )
        command = [programs / "onetrip-lab", "up", "--dir", folder, "--topology", topology]
        command += [f"--base-port={options.base_port}", f"--password={PASSWORDS['default']}"]
        command += [f"--env=LD_PRELOAD={library}", *(f"--set={setting}" for setting in settings)]
        with subprocess.Popen(command) as supervisor:
            try:
                wait_until((folder / "cluster.json").exists)
                yield Lab(programs, folder)
            finally:
                supervisor.terminate()


def play(lab: Lab, connection: Connection, player: str) -> None:
    """One player's writes, each of which can take the fast path."""
    gold, items, loot, session = (
        f"{{{player}}}:{name}" for name in ["gold", "items", "loot", "session"]
    )
    connection.call(["INCRBY", gold, "100"])
    lab.once(connection, ["INCRBY", gold, "50"])
    lab.once(connection, ["EVAL", BUY, "2", gold, items, "sword", "30"])
    lab.once(connection, ["EVALSHA", BUY_SHA, "2", gold, items, "bow", "20"])
    lab.once(connection, ["EVAL", LOOT, "1", loot])
    lab.once(connection, ["SET", session, "online", "PXAT", YEAR_2200_MS])
    lab.once(
        connection, ["APPEND", session, "!"], ["HINCRBY", items, "arrows", "12"], ["GET", gold]
    )
    lab.once(connection, ["SADD", f"{{{player}}}:friends", "ana", "bo", str(len(lab.tokens))])
    lab.once(connection, ["ZINCRBY", f"{{{player}}}:scores", "1.5", "race"])
    connection.call(["SET", f"{{{player}}}:hour", "long over", "EX", "3600"])


def fill(lab: Lab, prefix: str) -> None:
    """Every type, in each of the sizes that are stored differently."""
    connection = lab.connect()
    every_byte = "".join(map(chr, range(256)))
    commands = [
        ["SCRIPT", "LOAD", BUY],
        ["FUNCTION", "LOAD", "REPLACE", LIBRARY],
        ["SET", f"{prefix}:empty", ""],
        ["SET", f"{prefix}:{every_byte}", every_byte],
        ["SET", f"{prefix}:large", every_byte * 1200],
        ["INCRBYFLOAT", f"{prefix}:float", "0.25"],
        ["SETBIT", f"{prefix}:bits", "1000", "1"],
        ["SET", f"{prefix}:persisted", "stays", "EX", "3600"],
        ["PERSIST", f"{prefix}:persisted"],
        ["SET", f"{prefix}:deleted", "gone"],
        ["DEL", f"{prefix}:deleted"],
    ]
    for size in [3, 200, 1500]:
        names = [f"member-{number}" for number in range(size)]
        fields = [word for name in names for word in (name, name.upper())]
        scores = [
            word for number, name in enumerate(names) for word in (str(number * 37 % 101 / 4), name)
        ]
        queue = f"{{{prefix}:RPUSH:{size}}}"
        commands += [["RPUSH", queue, *names], ["LPOP", queue], ["LSET", queue, "1", "changed"]]
        stream = f"{{{prefix}:XADD:{size}}}"
        commands += [
            ["EVAL", FILL_STREAM, "1", stream, str(size)],
            ["XGROUP", "CREATE", stream, "payers", "0"],
            ["XREADGROUP", "GROUP", "payers", "ana", "COUNT", str(size - 1), "STREAMS", stream, ">"],
            ["XACK", stream, "payers", "1-1"],
            ["XDEL", stream, "2-1"],
        ]
        for add, remove, words in [
            ("HSET", "HDEL", fields),
            ("SADD", "SREM", names),
            ("ZADD", "ZREM", scores),
        ]:
            key = f"{{{prefix}:{add}:{size}}}"
            commands += [
                [add, key, *words],
                [remove, key, *names[::7]],
                ["PEXPIREAT", key, YEAR_2200_MS],
            ]
            # A key that is deleted and made again must not show what the sweep has yet to remove.
            commands += [
                [add, key + "again", *words],
                ["DEL", key + "again"],
                [add, key + "again", *words[:2]],
            ]
            commands += [[add, key + "old", *words[:400]], ["RENAME", key + "old", key + "renamed"]]
            commands += [[add, key + "hour", *words[:400]], ["EXPIRE", key + "hour", "3600"]]
    for command in commands:
        connection.call(command)
    for number in range(8):
        play(lab, connection, f"{prefix}{number}")
        purses = [f"{{{prefix}{player}}}:gold" for player in (number, 0)]
        lab.once(connection, ["EVAL", TRADE, "2", *purses])
        lab.once(connection, ["FCALL", "pay", "1", purses[0], "5"])
        lab.once(connection, ["FCALL", "pay", "1", purses[0], "5"], ["GET", purses[0]])
        lab.once(connection, ["EVAL", "#!lua\n" + TRADE, "2", *purses])
        lab.once(connection, ["BLPOP", f"{{{prefix}:RPUSH:200}}", "1"])
        lab.once(connection, ["INCR", purses[0]], ["INCR", f"{prefix}:bank"])
    for _ in range(300):
        lab.once(connection, ["INCR", f"{prefix}:visits"])


def describe(lab: Lab) -> Json:
    """Every key but those of the open trades and those that live for an hour."""
    connection = lab.connect()
    keys = sorted(
        key
        for key in connection.call(["KEYS", "*"])
        if not key.endswith("hour") and "trader" not in key
    )
    reads = [["EVALSHA", BUY_SHA, "2", "{a0}:gold", "{a0}:items", "x", "9999"]]
    for key in keys:
        reads += [["TYPE", key], ["PEXPIRETIME", key]]
        reads += {
            "string": [["GET", key]],
            "list": [["LRANGE", key, "0", "-1"], ["LLEN", key]],
            "hash": [["HGETALL", key], ["HLEN", key]],
            "set": [["SMEMBERS", key], ["SCARD", key], ["SISMEMBER", key, "member-1"]],
            "zset": [["ZRANGE", key, "0", "-1", "WITHSCORES"], ["ZRANK", key, "member-1"]],
            "stream": [["XRANGE", key, "-", "+"], ["XLEN", key], ["XPENDING", key, "payers"]],
        }[connection.call(["TYPE", key])]
    answers = [{"sends": [read], "reply": connection.call(read)} for read in reads]
    return {"keys": keys, "reads": answers, "tokens": lab.tokens, "passwords": PASSWORDS}


def set_aside(lab: Lab) -> Path:
    """Copies what the stopped nodes have left, with no path of this machine in it."""
    kept = lab.folder / "kept"
    kept.mkdir()
    files = [
        path
        for path in lab.folder.iterdir()
        if path.suffix in (".grown", ".drained", ".cursor", ".backup")
    ]
    subprocess.run(
        ["cp", "-a", "--sparse=always", *files, *(node["data"] for node in lab.nodes()), kept],
        check=True,
    )
    for config in lab.folder.glob("*.toml"):
        (kept / config.name).write_text(config.read_text().replace(f"{lab.folder}/", ""))
    for diary in kept.glob("*/store/LOG*"):
        diary.unlink()
    return kept


def archive(kept: Path, expected: Json, file: Path) -> None:
    (kept / "expected.json").write_text(json.dumps(expected))
    flags = ["--sparse", "--sort=name", "--owner=0", "--group=0", "--numeric-owner", "-I", "xz -9e"]
    subprocess.run(["tar", *flags, "-cf", file.resolve(), "-C", kept, "."], check=True)


def backup(options: argparse.Namespace) -> None:
    with running(options, ["local"]) as lab:
        fill(lab, "a")
        kept = lab.folder / "kept"
        kept.mkdir()
        lab.tool("backup", "--to", "kept/game.backup")
        archive(kept, describe(lab), options.out / "backup.tar.xz")


def stopped(options: argparse.Namespace) -> None:
    """A cluster that gained a node and drained it again, and whose nodes were then told to stop."""
    with running(options, ["us-east", "us-west", "eu"]) as lab:
        members = lab.names()
        fill(lab, "a")
        lab.fault("add", "eu")
        lab.tool("node", "add", "eu-2", "--region", "eu", "--peer", lab.nodes()[-1]["peer"])
        lab.tool("node", "remove", "eu-2")
        lab.settle()
        lab.tool("feed", "--cursor", "feed.cursor", "--exec", "cat")
        lab.tool("backup", "--to", "game.backup")
        fill(lab, "b")
        expected = describe(lab) | {"members": members, "changes": lab.changes()}
        lab.settle()
        for name in lab.names():
            lab.fault("term", name)
        archive(set_aside(lab), expected, options.out / "stopped.tar.xz")


def trade(connection: Connection, trader: int, open_trades: list[Json]) -> None:
    """Moves one coin after another between two shards, until a trade gets no answer."""
    keys = [f"trader-{trader}:gives", f"trader-{trader}:takes"]
    for count in range(1, 1 << 30):
        send = ["ONCE", f"trade-{count}", "EVAL", TRADE, "2", *keys]
        try:
            assert connection.call(send) == count
        except OSError:
            open_trades.append({"sends": [send], "reply": count})
            return


def crashed(options: argparse.Namespace) -> None:
    """A cluster whose nodes were all killed while no log but the leader's could grow."""
    settings = ["leader_regions=us-east", "election_timeout_ms=2000"]
    with running(options, ["us-east", "us-west", "eu", "asia", "sa"], *settings) as lab:
        members = lab.names()
        fill(lab, "a")
        # A stop flushes the store. What is written after it is in the log alone.
        lab.fault("term", *members)
        lab.fault("start", *members)
        lab.settle()
        lab.tool("feed", "--cursor", "feed.cursor", "--exec", "cat")
        fill(lab, "b")
        connections = {f"unordered-{name}": lab.connect(node) for node, name in enumerate(members)}
        for player, connection in connections.items():
            play(lab, connection, player)
        lab.settle()
        changes = lab.changes()

        open_trades: list[Json] = []
        traders = [
            threading.Thread(target=trade, args=(lab.connect(n % 5), n, open_trades))
            for n in range(12)
        ]
        for trader in traders:
            trader.start()
        time.sleep(1)
        lab.fault("stall-log")
        for player, connection in connections.items():
            play(lab, connection, player)
        nodes = lab.status()["nodes"]
        assert [node["name"] for node in nodes if node["leads"]] == members[:1], nodes
        # Each write is with at least two witnesses beside the leader.
        assert sum(node["witness_records"] for node in nodes) >= 2 * 10 * len(members), nodes
        lab.fault("kill", *members)
        for trader in traders:
            trader.join()
        kept = set_aside(lab)

        # Keys that are not yet ordered cannot be read, so they are read after a recovery.
        lab.fault("heal")
        lab.fault("start", *members)
        lab.settle()
        assert all(
            lab.connect().call(["GET", f"{{{player}}}:gold"]) == "200" for player in connections
        )
        expected = describe(lab) | {
            "members": members,
            "changes": changes,
            "open_trades": open_trades,
        }
        archive(kept, expected, options.out / "crashed.tar.xz")


def main() -> None:
    makers = {maker.__name__: maker for maker in (backup, stopped, crashed)}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("programs", type=Path)
    parser.add_argument("out", type=Path)
    parser.add_argument("--base-port", type=int, default=7001)
    parser.add_argument("--only", choices=makers)
    options = parser.parse_args()
    options.out.mkdir(parents=True, exist_ok=True)
    for name in [options.only] if options.only else makers:
        makers[name](options)


if __name__ == "__main__":
    main()
