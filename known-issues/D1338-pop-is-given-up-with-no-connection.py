"""A package's pop loses its element if it is cancelled while it has no connection."""

import asyncio
import contextlib
import os
import subprocess
import sys
import time

from lab import Lab

site = os.environ["LABS_DIR"] + "/site"
subprocess.run([sys.executable, "-m", "pip", "install", "--quiet", "--target", site, "./clients/python"], check=True)
sys.path += [site, "clients/tests"]


async def give_up_a_pop(port):
    import onetrip.asyncio
    from relay import Relay, cut_at_reply, then_turn_away

    relay = Relay(port)
    store = onetrip.asyncio.Redis(host="127.0.0.1", port=relay.port)
    await store.rpush("jobs", "job")
    relay.at("BLPOP", then_turn_away(cut_at_reply(0), 600))
    with contextlib.suppress(asyncio.TimeoutError):
        await asyncio.wait_for(store.blpop(["jobs"]), 3)
    relay.turn_away(0)


with Lab("given-up-pop") as lab:
    asyncio.run(give_up_a_pop(int(lab.nodes[0]["resp"].split(":")[1])))
    time.sleep(3)
    left = lab.conn()("LLEN", "jobs")
print(f"the worker got no job, and the list has {left} of 1")
sys.exit(left == 0)
