"""What the reproducers about backups share."""

import atexit
import os
import shutil
import signal
import subprocess
import time

import lab

PROGRAM = f"{lab.BIN}/onetrip"

# A restore and a salvage sort their data there, and leave it behind if they are killed.
os.environ["TMPDIR"] = f"{lab.ROOT}/scratch-{os.getpid()}"
os.makedirs(os.environ["TMPDIR"], exist_ok=True)
atexit.register(shutil.rmtree, os.environ["TMPDIR"], ignore_errors=True)


def must(run):
    """Gives up on the case unless the command succeeded."""
    if run.returncode:
        lab.not_set_up(f"{' '.join(run.args[1:])} failed: {said(run)}")
    return run


def said(run):
    return (run.stdout + run.stderr).strip()


def wait_for(what, test, seconds=40):
    end = time.time() + seconds
    while not (found := test()):
        if time.time() > end:
            lab.not_set_up("waited in vain until " + what)
        time.sleep(0.05)
    return found


def points(folder):
    """The files of a folder's restore points, in order."""
    return sorted(
        f"{path}/{name}"
        for path, _, names in os.walk(folder)
        if path.endswith("/points")
        for name in names
        if name.isdigit()
    )


class Follower:
    """`with Follower(address, folder, log)` runs `onetrip backup --follow`, from when it has begun to add changes."""

    def __init__(self, at, to, log, env=None):
        self.log = log
        self.process = subprocess.Popen(
            [PROGRAM, "backup", "--follow", "--to", to, "--at", at],
            env=env,
            stdout=open(log, "w"),
            stderr=subprocess.STDOUT,
        )

    def said(self):
        return open(self.log).read().strip()

    def __enter__(self):
        try:
            wait_for(
                "the backup is kept current", lambda: "adding" in self.said() or self.process.poll() is not None, 90
            )
        except SystemExit:
            self.process.kill()
            raise
        if self.process.poll() is not None:
            lab.not_set_up("the backup failed: " + self.said())
        return self

    def __exit__(self, *_):
        self.process.send_signal(signal.SIGTERM)
        try:
            self.process.wait(30)
        except subprocess.TimeoutExpired:
            self.process.kill()
