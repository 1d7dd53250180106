"""A node that is cut off answers WRONGPASS to a valid new password."""

import time

import lab

with lab.Lab("wrongpass", password="old-password-123") as cluster:
    if not lab.CONTROL:
        cluster.fault("cut", cluster.node(2)["region"])
    time.sleep(6)
    cluster.tool("user", "password", "default", "--keep-old", input="new-password-123\n", check=True)
    reply = cluster.conn(2)("AUTH", "default", "new-password-123")
lab.verdict(reply.startswith("WRONGPASS"), f"the new password got {reply}")
