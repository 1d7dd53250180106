"""Checks python/ledger.py while it and the cluster's leading nodes are killed. `run` calls it."""

import json
import os
import random
import signal
import subprocess
import sys
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import onetrip
import psycopg

TRADE = "redis.call('DECRBY', KEYS[1], ARGV[1]) return redis.call('INCRBY', KEYS[2], ARGV[1])"
TRADERS = 8
Trade = tuple[bytes, bytes, int]

lab = Path(sys.argv[1])
nodes = json.loads((lab / "cluster.json").read_text())["nodes"]
at = ",".join(node["resp"] for node in nodes)
url = os.environ["REDIS_URL"].rpartition(":")[0] + ":" + nodes[-1]["resp"].rpartition(":")[2]
wallets = [f"{{trader{number}}}:purse".encode() for number in range(3 * TRADERS)]
is_over = threading.Event()


def run(*command: str) -> str:
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout


def trade(number: int) -> list[Trade]:
    """Each trader has its own connection and wallets, so every trade should show by itself."""
    store, draw, trades = onetrip.from_url(url), random.Random(number), []
    while not is_over.is_set():
        payer, payee = draw.sample(wallets[number::TRADERS], 2)
        amount = draw.randint(1, 99)
        store.eval(TRADE, 2, payer, payee, amount)
        store.set(payer + b":unmatched", amount)
        trades.append((payer, payee, amount))
    return trades


def start_ledger() -> subprocess.Popen[bytes]:
    options = [f"--at={at}", "--match=*:purse", f"--backup={lab}/ledger.backup"]
    return subprocess.Popen([sys.executable, "python/ledger.py", *options], start_new_session=True)


def kill(ledger: subprocess.Popen[bytes]) -> None:
    os.killpg(ledger.pid, signal.SIGKILL)
    assert ledger.wait() == -signal.SIGKILL, "the ledger ended by itself"


def suffer() -> None:
    """Twice kills the node that leads most, and meanwhile the ledger again and again."""
    for _ in range(2):
        status = json.loads(run("onetrip", "status", "--at", at, "--json", "--wait", "120"))
        others = [node for node in status["nodes"] if node["name"] != nodes[-1]["name"]]
        leader = max(others, key=lambda node: node["leads"])["name"]
        for fault in ("kill", "start"):
            run("onetrip-lab", "fault", "--dir", str(lab), fault, leader)
            for seconds in (0.7, 1.3, 1.1):
                ledger = start_ledger()
                time.sleep(seconds)
                kill(ledger)


def has_last_change(key: bytes) -> bool:
    with psycopg.connect() as database:
        is_there = database.execute("SELECT to_regclass('wallets')").fetchall() != [(None,)]
        query = "SELECT FROM wallets WHERE key = %s AND balance = 1000000"
        return is_there and bool(database.execute(query, [key]).fetchall())


store = onetrip.from_url(url)
store.mset(dict.fromkeys(wallets, 1000))
run("onetrip", "backup", "--at", at, "--to", f"{lab}/ledger.backup")
began = time.time()
with ThreadPoolExecutor(TRADERS) as pool:
    running = pool.map(trade, range(TRADERS))
    try:
        suffer()
    finally:
        is_over.set()
    trades = [one for some in running for one in some]
balances = {key: int(store.get(key) or 0) for key in wallets}

# Each wallet's changes come in order, so this last one shows that the others have come.
store.mset(dict.fromkeys(wallets, 1000000))
ledger, deadline = start_ledger(), time.time() + 120
try:
    while not all(map(has_last_change, wallets)):
        assert time.time() < deadline, "the ledger has not caught up"
        time.sleep(0.2)
finally:
    kill(ledger)

with psycopg.connect() as database:
    query = """SELECT array_agg(key), array_agg(amount::int), array_agg(balance::int),
        extract(epoch FROM min(time))::float, extract(epoch FROM max(time))::float
        FROM ledger GROUP BY transaction"""
    booked, sums = Counter[tuple[bytes, int]](), Counter[bytes]()
    for keys, amounts, results, first, last in database.execute(query):
        if results[0] == 1000000:
            assert sorted(keys) == sorted(wallets), "one MSET is one transaction"
            continue
        for key, amount in zip(keys, amounts, strict=True):
            sums[key] += amount
        if amounts != [1000]:
            assert sum(amounts) == 0, f"half a trade: {keys} {amounts}"
            assert began - 5 <= first <= last <= time.time() + 5, (began, first, last)
            booked.update(zip(keys, amounts, strict=True))
assert dict(sums) == balances, (sums, balances)
halves = [half for payer, payee, gold in trades for half in ((payer, -gold), (payee, gold))]
assert trades and booked == Counter(halves), (booked - Counter(halves), Counter(halves) - booked)
print(f"ledger.py: booked {len(trades)} trades exactly, through 2 failovers and 12 crashes")
