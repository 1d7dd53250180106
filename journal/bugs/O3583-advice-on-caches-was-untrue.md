# O3583: The advice on client-side caches was untrue for redis-py

**How it showed.** The packages' page and the Python package's error said to give a cache to a plain
client. An outside test of the clients did so, and redis-py refused to connect.

**Cause.** Its cache asks for Redis 7.4, and a node says that it is 7.0.15, whose commands it has.

**Fix.** The page names the libraries whose caches work, and the error says that this one does not. A node
does not claim 7.4, since libraries would then use commands that it lacks.

**Test.** None, since only words have changed.
