"""Errors are judged by their text as it arrived, since redis-py's classes change with its versions."""

import re
from typing import Any

from redis import exceptions

# It is mixed into whichever class the library had.
Base: Any = object


class UnknownOutcome(exceptions.ResponseError):
    """The command may or may not have been applied. It is no ConnectionError, since libraries
    answer those by sending the command again."""


class KeepingText(Base):  # type: ignore[misc]
    """A parser whose errors keep their text."""

    is_in_batch = False

    def parse_error(self, text: str) -> Any:
        error: Any = super().parse_error(text)
        if self.is_in_batch and not isinstance(error, exceptions.ResponseError):
            # The library takes LOADING and the like for a lost connection, but any script may say so.
            plain, error = error, exceptions.ResponseError(text)
            error.as_plain = plain
        error.text_as_sent = text
        return error


class FallibleCredentials:
    """A provider's failure is one failed try. Its own exception would hide that a write is in doubt."""

    def __init__(self, provider: Any) -> None:
        self._provider = provider

    def get_credentials(self) -> Any:
        try:
            return self._provider.get_credentials()
        except Exception as error:
            raise exceptions.ConnectionError(f"the credential provider failed: {error!r}") from error

    async def get_credentials_async(self) -> Any:
        try:
            return await self._provider.get_credentials_async()
        except Exception as error:
            raise exceptions.ConnectionError(f"the credential provider failed: {error!r}") from error


def text_of(reply: Any) -> str:
    """Empty unless it is an error that a node has sent."""
    return getattr(reply, "text_as_sent", "")


def invites_repeat(reply: Any) -> bool:
    return text_of(reply).startswith(("TRYAGAIN ", "UNKNOWN "))


def retry_after_s(reply: Any) -> float:
    """For how long a refusal for load asks us to stay away, or else 0."""
    found = re.fullmatch(r"TRYAGAIN .*; retry after (\d{1,5}) ms", text_of(reply))
    return int(found[1]) / 1000 if found else 0.0


def is_denial(reply: Any) -> bool:
    return text_of(reply).startswith("NOPERM this user has no permissions to run ")


def may_be_published(reply: Any) -> bool:
    return text_of(reply) == "ERR an earlier send of this batch may have published this message"


def in_doubt(why: object) -> UnknownOutcome:
    return UnknownOutcome(f"UNKNOWN it may or may not have been applied: {why}")


def is_out_of_touch(reply: Any) -> bool:
    """Such a node keeps its connections, and so does a load balancer, which sends only new ones elsewhere."""
    return text_of(reply).startswith("TRYAGAIN this node has not heard from a majority")


def is_outage(error: Exception) -> bool:
    """Whether a connection or a BATCH that failed in this way may succeed later."""
    if text := text_of(error):
        return invites_repeat(error) or text.startswith("ERR max number of clients")
    is_lost = isinstance(error, exceptions.ConnectionError | exceptions.TimeoutError)
    return is_lost and not isinstance(error, exceptions.AuthenticationError)
