"""Drives a caller, which is a program that uses one library in its own usual way.

Its arguments are `plain` or `package`, a port, a user, a password, the seconds to repeat for, and
the version of RESP. It reads lines of a verb, a time limit in milliseconds or 0, and commands, with
tabs between them. A `~` in a word stands for a space. For each line it prints the replies, with tabs
between them, an array as `[a b]`, and `-` before an error.

    call, pipeline   run the commands
    turn_by_turn     calls each in its own turn of the event loop, without waiting for a reply
    block            runs them between MULTI and EXEC, and prints `aborted` or the array
    watch KEY        takes a connection, which `read KEY` uses, and `block` or `unwatch` gives back
    pop KEY SECONDS  uses the library's own method for BLPOP
    subscribe NAME   returns when that is confirmed, and `hear` when a message has come
    password NEW     changes what the credential provider gives
    own NAME KEY     runs a use that only this library has
"""

import queue
import subprocess
import tempfile
import threading

PATIENCE_S = 120


class Caller:
    """An `@` in a command stands for the prefix of this run's keys."""

    def __init__(self, command, prefix):
        self.prefix, self.transcript, self.lines = prefix, [], queue.Queue()
        self.log = tempfile.TemporaryFile("w+")
        self.process = subprocess.Popen(
            map(str, command), stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=self.log, text=True
        )
        threading.Thread(target=self.read_lines, daemon=True).start()

    def read_lines(self):
        with self.process.stdout as lines:
            for line in lines:
                self.lines.put(line.rstrip("\n").replace(self.prefix, "@"))
        self.lines.put("-the caller has ended")

    def start(self, verb, *commands, limit_ms=0):
        line = "\t".join([verb, str(limit_ms), *commands]).replace("@", self.prefix)
        print(line, file=self.process.stdin, flush=True)

    def result(self):
        self.transcript.append(self.lines.get(timeout=PATIENCE_S))
        return self.transcript[-1]

    def __call__(self, verb, *commands, limit_ms=0):
        self.start(verb, *commands, limit_ms=limit_ms)
        return self.result()

    def describe(self):
        self.log.seek(0)
        return f"{[line[:300] for line in self.transcript]}\n{self.log.read()[-2000:]}"

    def close(self):
        self.log.close()
        self.process.kill()
        self.process.wait()
        self.process.stdin.close()
