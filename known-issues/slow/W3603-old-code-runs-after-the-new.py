"""While a change of functions awaits its answer, a node runs the old code after another ran the new."""

import time

import lab


def library(version: str) -> str:
    return f"#!lua name=shop\nredis.register_function('buy', function() return '{version}' end)"


with lab.Lab("old-code", "three-regions") as cluster:
    if cluster.ask(0, "FUNCTION", "LOAD", library("old")) != b"shop":
        lab.not_set_up("the library was not loaded")
    admin, first, second = (cluster.conn(at) for at in range(3))
    if second("FCALL", "buy", 1, "k") != b"old":
        lab.not_set_up("the old code did not run")
    admin.send(lab.enc("FUNCTION", "LOAD", "REPLACE", library("new")))
    if lab.CONTROL:
        admin.read()
    give_up_at = time.monotonic() + 30
    while "'new'" not in str(first("FUNCTION", "LIST", "WITHCODE")):
        if time.monotonic() > give_up_at:
            lab.not_set_up("the library was not replaced")
    calls = [conn("FCALL", "buy", 1, "k") for conn in (first, second)]

lab.verdict(calls == [b"new", b"old"], f"two calls, one after the other, got {calls}")
