"""Makes calls through redis-py, with asyncio if that is the first argument. See callers.py."""

import asyncio
import contextlib
import inspect
import itertools
import os
import signal
import sys
from concurrent.futures import ThreadPoolExecutor
from unittest import mock

import onetrip
import onetrip.asyncio
import redis
import redis.asyncio
from redis.backoff import NoBackoff

STYLE, KIND, PORT, USER, PASSWORD, REPEAT_FOR_S, PROTOCOL = sys.argv[1:]
PLAIN, PACKAGE = (redis.asyncio, onetrip.asyncio) if STYLE == "asyncio" else (redis, onetrip)
URL = f"redis://{USER}:{PASSWORD}@127.0.0.1:{PORT}"


class TimeIsUp(Exception):
    pass


def interrupt(*_):
    raise TimeIsUp


async def done(result):
    return await result if inspect.isawaitable(result) else result


def text(reply):
    if isinstance(reply, Exception):
        is_doubt = str(reply).startswith("UNKNOWN ")
        assert is_doubt == isinstance(reply, onetrip.UnknownOutcome) or "pipeline" in str(reply), repr(reply)
        return f"-{reply} ({type(reply).__name__})"
    if isinstance(reply, list):
        return f"[{' '.join(map(text, reply))}]"
    return "nil" if reply is None else str(reply)


class Verbs(redis.CredentialProvider):
    def __init__(self):
        self.secret, self.watched = PASSWORD, None
        options = {"port": int(PORT), "credential_provider": self, "decode_responses": True, "protocol": int(PROTOCOL)}
        options |= {"health_check_interval": 1, "retry_on_error": [redis.BusyLoadingError]}
        if KIND == "plain":
            self.store = PLAIN.Redis(host="127.0.0.1", **options)
        else:
            self.store = PACKAGE.Redis(host="127.0.0.1", **options, repeat_for_s=int(REPEAT_FOR_S))
        self.store.response_callbacks.clear()
        self.news = self.store.pubsub()

    def get_credentials(self):
        if self.secret == "fail-once":
            self.secret = PASSWORD
            raise LookupError("the vault is away")
        return USER, self.secret

    async def get_credentials_async(self):
        return self.get_credentials()

    def call(self, words):
        return self.store.execute_command(*words)

    async def pipeline(self, *commands):
        pipeline = self.store.pipeline(transaction=False)
        for words in commands:
            pipeline.execute_command(*words)
        return "\t".join(map(text, await done(pipeline.execute(raise_on_error=False))))

    async def block(self, *commands):
        block, self.watched = self.watched or self.store.pipeline(), None
        block.multi()
        for words in commands:
            block.execute_command(*words)
        try:
            return await done(block.execute(raise_on_error=False))
        except redis.WatchError:
            return "aborted"

    def watch(self, keys):
        self.watched = self.store.pipeline()
        return self.watched.watch(*keys)

    def read(self, keys):
        return self.watched.get(*keys)

    async def unwatch(self):
        await done(self.watched.reset())
        self.watched = None
        return "OK"

    def pop(self, words):
        return self.store.blpop([words[0]], int(words[1]))

    async def subscribe(self, names):
        await done(self.news.subscribe(*names))
        await done(self.news.get_message(timeout=60))
        return "OK"

    async def hear(self):
        while not (message := await done(self.news.get_message(ignore_subscribe_messages=True, timeout=1))):
            pass
        return message["data"]

    def password(self, words):
        self.secret = words[0]
        return "OK"

    def own(self, words):
        return getattr(self, words[0])(words[1])

    async def interrupted(self, key):
        """Raises an exception, as a signal's handler may, as each of the package's functions is entered in turn."""
        for stop in range(1, 1000):
            entered = 0

            def trace(frame, event, argument, stop=stop):
                nonlocal entered
                if frame.f_globals["__name__"].startswith("onetrip") and frame.f_code.co_name != "<genexpr>":
                    entered += 1
                    if entered == stop:
                        interrupt()

            with contextlib.suppress(TimeIsUp):
                pipeline = self.store.pipeline(transaction=False).echo("other").echo("other")
                sys.settrace(trace)
                pipeline.execute()
            sys.settrace(None)
            if (found := self.store.echo("mine")) != "mine" or entered < stop:
                return found

    async def suspended(self, key):
        with mock.patch("time.time", side_effect=itertools.count(0, 3600)):
            return await done(self.store.incr(key))

    async def closed_during(self, words):
        name, key = words.split()
        command = self.store.execute_command, name, key + name, 0
        call = asyncio.ensure_future(command[0](*command[1:]) if STYLE == "asyncio" else asyncio.to_thread(*command))
        await asyncio.to_thread(onetrip.from_url(URL).brpop, key + "sent")
        await done(self.store.connection_pool.disconnect())
        return await call

    async def close_between_messages(self, name):
        await done(self.store.publish(name, "earlier"))
        await done(self.store.connection_pool.disconnect())
        return await done(self.store.publish(name, "later"))

    def fork(self, name):
        """As a server does that tries its client out before it starts its workers."""
        store = PACKAGE.from_url(URL)

        async def use(*commands):
            replies = [await store.execute_command(*words) for words in commands]
            await store.aclose()
            return replies[-1]

        def serve():
            asyncio.run(use(["PING"]))
            if not (child := os.fork()):
                try:
                    asyncio.run(use(["INCR", name], ["PUBLISH", name, "child"]))
                finally:
                    os._exit(0)
            os.waitpid(child, 0)
            return asyncio.run(use(["PUBLISH", name, "parent"]))

        return asyncio.to_thread(serve)

    async def crowd(self, key):
        """Makes more calls at once than the pool has connections."""
        store = PACKAGE.from_url(URL)
        if STYLE == "asyncio":
            counts = await asyncio.gather(*(store.incr(key) for _ in range(300)))
        else:
            with ThreadPoolExecutor(300) as threads:
                counts = list(threads.map(store.incr, [key] * 300))
        return [min(counts), len(set(counts))]

    async def busy_workers(self, key):
        """Each asks for the only connection again as soon as it has given it back."""
        store, calls = PACKAGE.from_url(URL, max_connections=1), []
        PACKAGE.from_url(URL, max_connections=2**31)

        def work(name):
            while len(calls) < 30:
                yield store.incr(key)
                calls.append(name)

        async def in_task(name):
            for call in work(name):
                await call

        if STYLE == "asyncio":
            await asyncio.gather(*map(in_task, "abc"))
        else:
            with ThreadPoolExecutor(3) as threads:
                list(threads.map(lambda name: list(work(name)), "abc"))
        return len(set(calls[:30]))

    async def single(self, key):
        store = PACKAGE.from_url(URL, single_connection_client=True, repeat_for_s=50)
        return await done(store.incr(key))

    async def retrying(self, key):
        self.store.set_retry(PLAIN.retry.Retry(NoBackoff(), 3, (redis.ResponseError,)))
        return await done(self.store.incr(key))

    async def busy_pool(self, key):
        pool = PLAIN.BlockingConnectionPool.from_url(URL)
        connection = await done(pool.get_connection())
        PACKAGE.Redis(connection_pool=pool)
        await done(pool.release(connection))

    def cache(self, key):
        PACKAGE.from_url(URL, protocol=3, cache_config=redis.cache.CacheConfig())


async def main():
    verbs = Verbs()
    signal.signal(signal.SIGALRM, interrupt)
    for line in sys.stdin:
        verb, limit_ms, *commands = line.rstrip("\n").split("\t")
        commands = [[word.replace("~", " ") for word in command.split(" ")] for command in commands]
        limit_s = int(limit_ms) / 1000
        try:
            if STYLE == "asyncio":
                reply = await asyncio.wait_for(done(getattr(verbs, verb)(*commands)), limit_s or None)
            else:
                signal.setitimer(signal.ITIMER_REAL, limit_s)
                reply = await done(getattr(verbs, verb)(*commands))
        except Exception as error:
            reply = error
        signal.setitimer(signal.ITIMER_REAL, 0)
        print(text(reply), flush=True)


asyncio.run(main())
