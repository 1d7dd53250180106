"""A lab in which each node has a small disk of its own: a tmpfs, mounted where only this script can see it."""

import os
import random
import shutil
import subprocess
import sys
import time
import urllib.request

import lab

random.seed(1)

MIB = 1 << 20


def in_own_mounts():
    """Runs the script again in a mount namespace of its own, whose mounts end with it."""
    if os.environ.get("HAS_OWN_MOUNTS"):
        return
    command = ["unshare", "-m"] if os.geteuid() == 0 else ["unshare", "-r", "-m"]
    if not shutil.which("unshare") or subprocess.run([*command, "true"], capture_output=True).returncode:
        lab.not_set_up("`unshare -m` is not allowed here, so there are no small disks")
    os.execvpe("unshare", [*command, sys.executable, *sys.argv], {**os.environ, "HAS_OWN_MOUNTS": "1"})


class SmallDisks(lab.Lab):
    """`disks` gives the size in MiB of each node's disk, by the node's name."""

    def __init__(self, name, disks, *arguments, **settings):
        in_own_mounts()
        super().__init__(name, *arguments, **{"workers": 2, "io_threads": 1, **settings})
        self.disks = disks
        for node, size in disks.items():
            os.makedirs(self.folder(node))
            run = subprocess.run(
                ["mount", "-t", "tmpfs", "-o", f"size={size}m,mode=700", "disk", self.folder(node)], capture_output=True
            )
            if run.returncode:
                lab.not_set_up(f"cannot mount a tmpfs: {run.stderr.decode().strip()}")

    def __exit__(self, *error):
        if self.alive():
            self.fault("kill", *self.alive())
        for node in self.disks:
            subprocess.run(["umount", "-l", self.folder(node)])
        super().__exit__(*error)

    def folder(self, node):
        return f"{self.dir}/{node}"

    def free(self, node):
        return shutil.disk_usage(self.folder(node)).free

    def used(self, node):
        return shutil.disk_usage(self.folder(node)).used

    def free_mib(self):
        return {node: self.free(node) // MIB for node in self.disks}

    def metric(self, node, name):
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        lines = opener.open(f"http://{self.node(node)['http']}/metrics", timeout=10).read().decode().splitlines()
        return sum(float(line.split()[-1]) for line in lines if line.split("{")[0].split(" ")[0] == name)

    def least_free(self, node):
        return int(self.metric(node, "onetrip_disk_least_free_bytes"))

    def leave_free(self, node, free_bytes):
        """Fills a disk slowly with another program's file, until so much is free. The file has no name, so the node
        sees none."""
        self.fillers = getattr(self, "fillers", {})
        if node not in self.fillers:
            self.fillers[node] = os.open(self.folder(node), os.O_TMPFILE | os.O_WRONLY)
        while (excess := self.free(node) - int(free_bytes)) > 0:
            os.write(self.fillers[node], bytes(min(excess, max(MIB, excess // 8))))
            time.sleep(0.05)

    def fill_with_keys(self, value_bytes=20_000, value=random.randbytes, at=0, seconds=100):
        """Writes new keys at a modest rate until they have been refused for 3 s. Returns the names of those that
        were written."""
        conn, written, refused_since, number, end = self.conn(at), [], None, 0, time.time() + seconds
        while time.time() < end:
            names = [f"fill:{number + i}" for i in range(max(1, 1_000_000 // value_bytes))]
            number += len(names)
            replies = conn.pipeline([("SET", name, value(value_bytes)) for name in names])
            written += [name for name, reply in zip(names, replies, strict=False) if reply == "OK"]
            if self.ended():
                lab.not_set_up(f"a node ended while the disks were being filled: {self.why_ended()}")
            if all("nearly full" in str(reply) for reply in replies):
                refused_since = refused_since or time.time()
                if time.time() - refused_since > 3:
                    return written
                time.sleep(0.2)
            else:
                refused_since = None
        lab.not_set_up("writes were never refused for want of room")

    def ended(self):
        return [name for name in self.names if name not in self.alive()]

    def why_ended(self, node=None):
        """The last line of the log of that node, or of the first that has ended."""
        lines = open(self.node(node or self.ended()[0])["log"], errors="replace").read().strip().splitlines()
        return lines[-1].replace(self.dir + "/", "")[:300]
