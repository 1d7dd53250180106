"""A group's read fails for good if the first new entries of its streams in other shards exceed 4 MiB."""

from lab import CONTROL, Err, Lab, verdict

with Lab("many-streams", "single-node", workers=2, io_threads=2, memory_mb=512) as lab:
    lab.ask(0, "SET", "a", 1)
    c = lab.conn(0)
    failed = []
    for tag, streams, size in [("", 120, 50_000)]:
        keys = [f"{tag}s{n}" for n in range(streams)]
        for key in keys:
            assert c.pipeline(
                [
                    ("XGROUP", "CREATE", key, "g", 0, "MKSTREAM"),
                    ("XADD", key, "1-1", "f", "x" * (size // (10 if CONTROL else 1))),
                ]
            ) == ["OK", b"1-1"]
        replies = [
            c("XREADGROUP", "GROUP", "g", "c", "COUNT", 1, "BLOCK", 100, "STREAMS", *keys, *[">"] * streams)
            for _ in range(3)
        ]
        print(
            f"{streams} streams {tag or 'untagged'} with one entry of {size}:",
            [r if isinstance(r, Err) else r and len(r) for r in replies],
        )
        if all(isinstance(r, Err) and "over the limit" in r for r in replies):
            failed.append(tag or "untagged")
    verdict(failed, f"the group gets no entry, however often it asks, for {failed}")
