"""Runs cases.py through every package, with each version of its library that it accepts.

    table.py BUILT LIBRARIES [WORD...]     only the runs that have all these words in their name
"""

import contextlib
import os
import subprocess
import sys
import threading
import traceback
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import redis
from callers import PATIENCE_S, Caller
from cases import CASES
from relay import Relay
from servers import PASSWORD, start_cluster, start_redis, until

BUILT, LIBRARIES, *WORDS = sys.argv[1:]
HERE = Path(__file__).resolve().parent
# Most of a run is waiting, but starting a caller keeps a core busy.
RUNS_AT_ONCE = 24
starting = threading.Semaphore(min(4, len(os.sched_getaffinity(0))))
administering = threading.Lock()


def variants():
    """The language, the version and the command of each caller that `run` has installed."""
    for folder in sorted(Path(LIBRARIES, "versions").iterdir()):
        language, version = folder.name.split("-")
        if language == "python":
            for style in ["python", "asyncio"]:
                yield style, version, ["env", f"PYTHONPATH={folder}", sys.executable, "-B", HERE / "caller.py", style]
        else:
            java = ["java", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "-cp", f"{folder}:{LIBRARIES}/java/*"]
            commands = {"node": ["node", folder / "caller.mjs"], "go": [folder / "caller"], "java": [*java, "Caller"]}
            yield language, version, commands[language]
    yield "rust", "client", [f"{BUILT}/release/examples/caller"]


class Stage:
    """What a case has beside its caller. Its own commands go straight to the server."""

    def __init__(self, port, language, prefix):
        self.port, self.language, self.prefix, self.user = port, language, prefix, "default"
        self.relay = Relay(port)
        self.store = redis.from_url(
            f"redis://default:{PASSWORD}@127.0.0.1:{port}", decode_responses=True, socket_timeout=PATIENCE_S
        )

    def ask(self, command):
        while True:
            with contextlib.suppress(redis.exceptions.TryAgainError):
                return self.store.execute_command(*command.replace("@", self.prefix).split())

    @contextlib.contextmanager
    def listening(self, name):
        with self.store.pubsub() as news:
            news.subscribe(name.replace("@", self.prefix))
            news.get_message(timeout=PATIENCE_S)
            yield lambda: news.get_message(timeout=PATIENCE_S)["data"]

    def administer(self, *words, password=""):
        command = [f"{BUILT}/release/onetrip", "user", *words, "--at", f"127.0.0.1:{self.port}"]
        with administering:
            environment = {**os.environ, "ONETRIP_PASSWORD": PASSWORD}
            done = subprocess.run(command, input=password, text=True, env=environment, capture_output=True)
        assert done.returncode == 0, done.stderr

    def close(self):
        self.relay.close()
        self.store.close()


def play(case, language, command, kind, port, prefix):
    with contextlib.closing(Stage(port, language, prefix)) as stage, contextlib.ExitStack() as stack:
        if case.has_own_user:
            stage.user = prefix
            stage.administer("add", prefix, "--access", "read-write", "--order", case.order, password=PASSWORD)
        arguments = [kind, stage.relay.port, stage.user, PASSWORD, case.repeat_for_s, case.protocol]
        with starting:
            caller = stack.enter_context(contextlib.closing(Caller([*command, *arguments], prefix)))
            until(lambda: caller("call", "EXISTS @") == "0")
        caller.transcript.clear()
        try:
            case.run(caller, stage)
            # After its first fault, the Rust client may go round the relay.
            assert not stage.relay.faults or language == "rust", "a fault was never met"
        except Exception as error:
            raise AssertionError(f"the {kind} client printed {caller.describe()}") from error
        return caller.transcript


def main():
    runs = [
        (f"{case.name} ({language} {version}, RESP{case.protocol})", case, language, command)
        for case in CASES
        for language, version, command in variants()
        if language in case.languages.split()
    ]
    runs = [run for run in runs if all(word in run[0] for word in WORDS)]
    with contextlib.ExitStack() as stack:
        node_port, redis_port = start_cluster(stack, BUILT, "three-regions"), start_redis(stack)

        def passes(number):
            name, case, language, command = runs[number]
            try:
                printed = play(case, language, command, "package", node_port, f"run{number}x")
                if not case.has_fault and language != "rust":
                    plain = play(case, language, command, "plain", redis_port, f"run{number}x")
                    assert printed == plain, f"the package printed {printed}, and the plain library {plain}"
            except Exception:
                print(f"FAIL: {name}\n{traceback.format_exc()}", flush=True)
                return False
            return True

        with ThreadPoolExecutor(RUNS_AT_ONCE) as pool:
            passed = sum(pool.map(passes, range(len(runs))))
    print(f"{passed} of the table's {len(runs)} runs passed")
    return not 0 < passed == len(runs)


sys.exit(main())
