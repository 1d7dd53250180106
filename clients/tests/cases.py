"""The table of cases. Each gets a caller that has connected through a relay of its own, and a stage.

A case with no fault also runs through the plain library on redis-server, and must print the same.
"""

import contextlib
import socket
import threading
import time
from dataclasses import dataclass
from functools import partial

from relay import (
    FULL,
    STARTING,
    answer,
    cut_at_reply,
    cut_before,
    cut_during,
    delay_until_hang_up,
    forward,
    hold,
    mute,
    read_frame,
    then_turn_away,
)
from servers import PASSWORD, until

PACKAGES = "python asyncio node go java"
ALL = PACKAGES + " rust"
UNKNOWN = "-UNKNOWN it may or may not have been applied"
TIMEOUT_S = 10
HOUR_MS = 3_600_000
CASES = []


@dataclass
class Case:
    name: str
    run: object
    languages: str
    has_fault: bool
    repeat_for_s: int = 60
    protocol: int = 3
    has_own_user: bool = False
    order: str = "connection"


def case(languages=PACKAGES, *, has_fault=True, **settings):
    def add(run):
        CASES.append(Case(run.__name__, run, languages, has_fault, **settings))
        return run

    return add


like_plain = partial(case, has_fault=False)


# The slowest come first, so that the others run meanwhile.


@case(ALL)
def long_pipeline_crosses_a_link_that_is_slower_than_its_deadline(do, stage):
    stage.relay.seconds_a_byte = 1.8 * TIMEOUT_S / 3_000_000
    writes = [f"APPEND {{@}}{number} " + "x" * 50_000 for number in range(60)]
    assert do("pipeline", *writes).split("\t") == ["50000"] * 60


@case()
def import_begins_slowly_on_a_link_of_unknown_speed(do, stage):
    def note_size(link, request):
        sizes.append(len(request))
        forward(link, request)

    sizes = []
    stage.relay.at("APPEND", note_size)
    writes = [f"APPEND {{@}}{number} " + "x" * 10_000 for number in range(200)]
    assert do("pipeline", *writes).split("\t") == ["10000"] * 200
    assert sizes[0] < 300_000


@case()
def block_that_is_longer_than_a_first_batch_stays_whole(do, stage):
    stage.relay.at("EXEC", cut_at_reply(1))
    writes = [f"APPEND {{@}}{number} " + "x" * 10_000 for number in range(40)]
    assert do("block", *writes) == "[" + " ".join(["10000"] * 40) + "]"


def assert_that_held_write_is_refused(do, stage, early_bytes):
    is_overdue, is_checked = threading.Event(), threading.Event()

    def hold_for_good(link, request):
        link.is_mute = True
        hold(is_overdue.wait, early_bytes)(link, request)
        is_checked.wait()

    stage.relay.at("EARLIER", hold_for_good)
    assert do("call", "SET @ earlier", limit_ms=2000).startswith("-")
    assert do("call", "SET @ later") == "OK"
    time.sleep(TIMEOUT_S)
    is_overdue.set()
    until(lambda: stage.relay.refusals or stage.ask("GET @") != "later")
    is_checked.set()
    assert stage.ask("GET @") == "later"


@case()
def write_that_a_proxy_holds_up_does_not_land_late(do, stage):
    assert_that_held_write_is_refused(do, stage, early_bytes=0)


@case()
def write_whose_end_a_proxy_holds_up_does_not_land_late(do, stage):
    assert_that_held_write_is_refused(do, stage, early_bytes=-4)


@case(ALL)
def write_that_was_held_up_is_refused_and_repeated(do, stage):
    stage.relay.at("INCR", hold(lambda: time.sleep(TIMEOUT_S + 0.5)))
    assert (do("call", "INCR @"), stage.relay.refusals) == ("1", 1)


@case(ALL)
def messages_that_were_held_up_go_out_once_and_in_order(do, stage):
    with stage.listening("@") as heard:
        stage.relay.at("SECOND", hold(lambda: time.sleep(TIMEOUT_S + 0.5), early_bytes=-4))
        assert do("pipeline", "PUBLISH @ first", "PUBLISH @ second", "INCR @") == "1\t1\t1"
        assert [heard(), heard()] == ["first", "second"]
        do("call", "PUBLISH @ last")
        assert heard() == "last"


@case(ALL)
def write_on_an_idle_connection_is_not_refused(do, stage):
    time.sleep(TIMEOUT_S + 0.5)
    assert (do("call", "INCR @"), stage.relay.refusals) == ("1", 0)


@case(ALL)
def write_gets_past_a_silent_node(do, stage):
    stage.relay.at("INCR", mute)
    assert do("call", "INCR @") == "1"


@case(repeat_for_s=2)
def long_pipeline_to_a_silent_node_ends(do, stage):
    do("pipeline", "PING", "PING")
    stage.relay.freeze()
    stage.relay.turn_away(600)
    replies = do("pipeline", *["SET @ " + "x" * 100_000] * 100).split("\t")
    assert len(replies) == 100 and all(reply.startswith(UNKNOWN) for reply in replies)


def assert_that_write_is_taken_back(do, stage, limit_ms):
    """The relay has no room for the write, so most of it stays with the client's kernel."""
    stage.relay.freeze()
    assert do("call", "SET @ " + "x" * 500_000, limit_ms=limit_ms).startswith("-")
    [link] = stage.relay.stuck
    with contextlib.suppress(ConnectionResetError):
        read_frame(link.requests)
        raise AssertionError("the write was delivered after its call had ended")


@case(repeat_for_s=2)
def write_to_a_silent_node_is_not_delivered_late(do, stage):
    assert_that_write_is_taken_back(do, stage, limit_ms=0)


@case()
def second_pop_of_a_pipeline_has_its_own_wait(do, stage):
    began = time.monotonic()
    assert do("pipeline", "BLPOP @a 11", "BLPOP @b 3", "INCR @") == "nil\tnil\t1"
    assert time.monotonic() - began > 13.5


@case("node")
def repeat_leaves_no_watch_behind(do, stage):
    assert do("own", "watch_beside_a_long_pop @") == "[2]"


@case()
def pop_gets_its_element_after_an_outage_longer_than_its_timeout(do, stage):
    do("call", "RPUSH @ first second")
    stage.relay.at("BLPOP", then_turn_away(cut_at_reply(1), 12))
    assert do("pop", "@ 1") == "[@ first]"
    assert do("call", "LRANGE @ 0 -1") == "[second]"


@case("python asyncio go java")
def long_pipeline_reads_replies_before_it_has_written_all(do, stage):
    value = "x" * 100_000
    assert do("pipeline", *["ECHO " + value] * 100).split("\t") == [value] * 100
    assert stage.relay.largest_bytes < 5 << 20


# Uses with no fault.


@like_plain(ALL)
@like_plain(protocol=2)
def commands_pipelines_and_blocks(do, stage):
    assert do("call", "GET @") == "nil"
    assert do("pipeline", "SET @ a", "GET @", "APPEND @ b", "MGET @ @none") == "OK\ta\t2\t[ab nil]"
    assert "not an integer" in do("call", "INCR @")
    assert do("pipeline", "LPUSH @ a", "INCR @n").endswith("\t1")
    assert do("block", "INCR @n", "GET @") == "[2 ab]"
    assert do("call", "EVAL return~redis.call('INCR',KEYS[1]) 1 @n") == "3"
    assert do("call", "EVAL return~{err='UNKNOWN_ITEM~sword'} 1 @").startswith("-UNKNOWN_ITEM sword")


@like_plain()
@like_plain(protocol=2)
def watches(do, stage):
    assert (do("watch", "@"), do("read", "@"), do("block", "INCR @")) == ("OK", "nil", "[1]")
    do("watch", "@")
    stage.ask("INCR @")
    assert do("block", "INCR @") == "aborted"
    do("watch", "@")
    do("unwatch")
    stage.ask("INCR @")
    assert do("block", "INCR @") == "[4]"


@like_plain()
@like_plain(protocol=2)
def pops_and_messages(do, stage):
    assert do("pop", "@ 1") == "nil"
    assert do("pipeline", "RPUSH @ a b", "BLPOP @ 1", "LLEN @") == "2\t[@ a]\t1"
    assert do("pop", "@ 0") == "[@ b]"
    do("subscribe", "@")
    assert (do("call", "PUBLISH @ hello"), do("hear")) == ("1", "hello")


@case(ALL)
def scripts_own_error_is_no_lost_connection(do, stage):
    for count, words in enumerate(["LOADING the level", "NOAUTH for you", "ERR max number of clients reached"]):
        script = f"EVAL return~{{err='{words.replace(' ', '~')}'}} 1 @"
        refusal, number = do("pipeline", script, "INCR @").split("\t")
        assert refusal.startswith("-" + words) and number == str(2 * count + 1)
        assert do("block", script, "INCR @").startswith("[-" + words)


@case(ALL)
def message_goes_out_once(do, stage):
    with stage.listening("@") as heard:
        assert do("call", "PUBLISH @ first") == "1"
        stage.relay.at("PUBLISH", cut_at_reply(1))
        assert do("call", "EVAL redis.call('PUBLISH','@','second') 0") == "nil"
        stage.relay.at("PUBLISH", cut_at_reply(1))
        assert not do("call", "PUBLISH @ third").startswith("-TRYAGAIN")
        do("call", "PUBLISH @ last")
        assert sorted(heard() for _ in range(4)) == ["first", "last", "second", "third"]


@case(ALL)
def message_that_never_went_out_does_not_answer_0(do, stage):
    def cut_behind_the_first_message(link, request):
        mute(link, request[: request.index(b"second")])
        first.append(heard())
        link.close()

    with stage.listening("@") as heard:
        first = []
        stage.relay.at("SECOND", cut_behind_the_first_message)
        replies = do("pipeline", "INCR @", "PUBLISH @ first", "PUBLISH @ second", "INCR @").split("\t")
        do("call", "PUBLISH @ last")
        assert replies[0] == "1" and replies[2].startswith(UNKNOWN) and replies[3] == "2"
        assert [*first, heard()] == ["first", "last"]


@case(ALL)
def message_that_an_earlier_connection_still_holds_never_follows_a_later_one(do, stage):
    def keep(link, request):
        held.append((link, request))
        link.is_mute = True
        link.near.shutdown(socket.SHUT_RDWR)
        is_released.wait()

    held, is_released = [], threading.Event()
    with stage.listening("@") as heard:
        stage.relay.at("EARLIER", keep)
        assert do("call", "PUBLISH @ earlier").startswith(UNKNOWN)
        assert (do("call", "PUBLISH @ later"), heard()) == ("1", "later")
        [(link, request)] = held
        forward(link, request + b"BATCH t 1 FROM 1 0\r\nPUBLISH %s last\r\n" % stage.prefix.encode())
        assert heard() == "last"
        is_released.set()


@case("python asyncio node go")
def message_on_its_way_outlives_a_connection_that_the_application_closes(do, stage):
    def keep_open(link, request):
        links.append(link)
        forward(link, request)
        is_released.wait()

    links, is_released = [], threading.Event()
    with stage.listening("@") as heard:
        stage.relay.at("EARLIER", keep_open)
        assert (do("own", "close_between_messages @"), heard(), heard()) == ("1", "earlier", "later")
        late = b"BATCH t 1\r\nPUBLISH @ late\r\nBATCH u 1 FROM 1 0\r\nPUBLISH @ last\r\n"
        forward(links[0], late.replace(b"@", stage.prefix.encode()))
        assert heard() == "late"
        is_released.set()


@case("asyncio")
def forked_worker_that_reconnects_silences_no_other(do, stage):
    with stage.listening("@") as heard:
        stage.relay.at("INCR", cut_before)
        assert do("own", "fork @") == "1"
        assert sorted([heard(), heard()]) == ["child", "parent"]


@case("node", has_own_user=True, order="tag")
def change_of_order_ends_no_connection_that_only_has_messages(do, stage):
    assert do("subscribe", "@") == "OK"
    links = len(stage.relay.links)
    stage.administer("set", stage.user, "--order", "connection")
    assert do("call", "PUBLISH @ news") == "1"
    assert (do("hear"), len(stage.relay.links)) == ("news", links)


@case("node", has_own_user=True, order="tag")
def change_of_order_ends_no_subscribers_connection_that_also_uses_data(do, stage):
    assert do("own", "subscribe_beside_data @") == "1"
    for count, order in enumerate(["connection", "tag", "connection"]):
        links = len(stage.relay.links)
        stage.administer("set", stage.user, "--order", order)
        assert do("call", "GET @") == (str(count) if count else "nil")
        assert len(stage.relay.links) == links
        stage.relay.at("INCR", cut_before)
        assert do("call", "INCR @") == str(count + 1)


# Lost connections.


def every_cut(stage, replies):
    return [cut_before, cut_during, *map(cut_at_reply, range(1 + replies))]


@case(ALL)
def write_is_cut_at_every_point(do, stage):
    for count, cut in enumerate(every_cut(stage, 1), 1):
        stage.relay.at("INCR", cut)
        assert do("call", "INCR @") == str(count)


@case()
def pipeline_is_cut_at_every_point(do, stage):
    for count, cut in enumerate(every_cut(stage, 4), 1):
        stage.relay.at("INCR", cut)
        assert do("pipeline", "SET @ a", "INCR @n", "GET @", "APPEND @ b") == f"OK\t{count}\ta\t2"


@case()
def block_is_cut_at_every_point(do, stage):
    for count, cut in enumerate(every_cut(stage, 4), 1):
        stage.relay.at("INCR", cut)
        assert do("block", "INCR @a", "INCR @b") == f"[{count} {count}]"


@case()
def pop_is_cut_at_every_point(do, stage):
    do("call", "RPUSH @ 0 1 2 3 4")
    for count, cut in enumerate(every_cut(stage, 1)):
        stage.relay.at("BLPOP", cut)
        assert do("pop", "@ 0") == f"[@ {count}]"
    assert do("call", "LRANGE @ 0 -1") == "[4]"


@case()
def watched_block_is_aborted_unless_it_ran(do, stage):
    for word, cut, reply in [
        ("GET", cut_before, "aborted"),
        ("EXEC", cut_during, "aborted"),
        ("EXEC", cut_at_reply(3), "[1]"),
        ("WATCH", cut_at_reply(1), "[2]"),
    ]:
        stage.relay.at(word, cut)
        do("watch", "@")
        do("read", "@")
        assert do("block", "INCR @") == reply


@case("python asyncio java")
def watch_is_lost_with_the_repeat_that_ends_its_batch(do, stage):
    stage.relay.at("WATCH", answer(b"+OK\r\n-TRYAGAIN busy\r\n+OK\r\n"))
    stage.relay.at("WATCH", cut_at_reply(2))
    assert do("pipeline", "INCR @other", "watch @", "MULTI", "INCR @", "EXEC") == "1\tOK\tOK\tQUEUED\tnil"


@case()
def watch_that_is_sent_again_does_not_cover_an_earlier_read(do, stage):
    def cut_behind_the_read(link, request):
        mute(link, request[: request.upper().index(b"EXEC")])
        until(lambda: stage.ask("EXISTS {@}seen"))
        stage.ask("RPUSH {@} crown")
        link.close()

    do("call", "RPUSH {@} sword")
    stage.relay.at("EXEC", cut_behind_the_read)
    replies = do("pipeline", "watch {@}", "LRANGE {@} 0 -1", "INCR {@}seen", "MULTI", "DEL {@}", "EXEC")
    assert replies == "OK\t[sword]\t1\tOK\tQUEUED\tnil"


@case("python asyncio node java")
def repeat_counts_the_time_of_a_suspend(do, stage):
    """Go and Rust have tests of their own for this."""
    if stage.language == "java":
        assert int(do("own", "age_after_suspend @")) > 3_500_000
        return
    stage.relay.at("INCR", cut_at_reply(1))
    assert "too late" in do("own", "suspended @")


@case()
def repeat_counts_a_freeze_that_none_of_its_own_clocks_has(do, stage):
    def wake_an_hour_later(link, request):
        stage.relay.skews_ms = (0, HOUR_MS)
        link.close()

    stage.relay.at("INCR", wake_an_hour_later)
    assert "too late" in do("call", "INCR @")


@case()
def stamps_follow_a_clock_that_leaps_ahead_or_turns_out_to_be_behind(do, stage):
    for skew_ms in [HOUR_MS, 0]:
        stage.relay.skews_ms = (skew_ms, 0)
        assert [do("call", "ECHO a"), do("call", "ECHO b")] == ["a", "b"]
        assert skew_ms <= int(stage.relay.headers[-1][-1]) < skew_ms + HOUR_MS / 2


@case()
def node_of_the_previous_release_is_sent_no_new_word(do, stage):
    def know_no_clock(link, request):
        forward(link, request.upper().replace(b"SENT", b"NONE"))

    stage.relay.at("APPEND", cut_before)
    stage.relay.at("SENT", know_no_clock)
    stage.relay.at("APPEND", answer(b"+OK\r\n-TRYAGAIN busy\r\n"))
    assert do("call", "APPEND @ " + "x" * 50_000) == "50000"
    assert [len(words) for words in stage.relay.headers[-3:]] == [6, 6, 6]
    assert [words[3] for words in stage.relay.headers[-3:]] == [b"SENT", b"AGAIN", b"AGAIN"]


@case(ALL)
def write_waits_for_a_node_that_is_starting_or_full(do, stage):
    for count, refusal in enumerate([STARTING, FULL], 1):
        stage.relay.at("INCR", then_turn_away(cut_at_reply(1), 1, refusal))
        assert do("call", "INCR @") == str(count)


@case()
def node_that_is_out_of_touch_is_left(do, stage):
    stage.relay.lose_touch()
    assert do("call", "INCR @") == "1"
    do("watch", "@")
    stage.relay.lose_touch()
    assert (do("read", "@"), do("block", "INCR @")) == ("1", "aborted")
    with stage.listening("@") as heard:
        stage.relay.lose_touch()
        assert (do("call", "PUBLISH @ hello"), heard()) == ("1", "hello")


@case("node")
def client_that_would_not_reconnect_stays_with_its_node(do, stage):
    do("call", "PING")
    stage.relay.at("INCR", answer(b"+OK\r\n-TRYAGAIN this node has not heard from a majority\r\n"))
    assert do("own", "call_without_reconnecting @") == "1"


@case()
def write_is_repeated_after_unknown_and_tryagain(do, stage):
    for refusal in [b"UNKNOWN no quorum", b"TRYAGAIN busy"]:
        stage.relay.at("INCR", answer(b"+OK\r\n-%s\r\n" % refusal))
    assert do("call", "INCR @") == "1"


@case()
def refusal_for_load_says_when_to_return(do, stage):
    stage.relay.at("INCR", answer(b"+OK\r\n-TRYAGAIN busy; retry after 2000 ms\r\n"))
    began_s = time.monotonic()
    assert do("call", "INCR @") == "1"
    assert time.monotonic() - began_s >= 2


@case(repeat_for_s=8)
def refusal_for_load_leaves_time_for_a_repeat(do, stage):
    stage.relay.at("INCR", answer(b"+OK\r\n-TRYAGAIN busy; retry after 60000 ms\r\n"))
    assert do("call", "INCR @") == "1"


@case()
def refused_message_goes_out_unless_an_earlier_send_may_have(do, stage):
    refuse = answer(b"+OK\r\n-TRYAGAIN busy\r\n")
    with stage.listening("@") as heard:
        for then, word, reply in [(refuse, "first", "1"), (cut_at_reply(1), "second", UNKNOWN)]:
            stage.relay.at("PUBLISH", refuse)
            stage.relay.at("PUBLISH", then)
            assert do("call", f"PUBLISH @ {word}").startswith(reply)
        do("call", "PUBLISH @ last")
        assert [heard() for _ in range(3)] == ["first", "second", "last"]


@case()
def message_that_is_refused_behind_another_goes_out(do, stage):
    stage.relay.at("PUBLISH", answer(b"+OK\r\n:7\r\n-TRYAGAIN busy\r\n"))
    with stage.listening("@") as heard:
        assert do("pipeline", "PUBLISH @ first", "PUBLISH @ second", "INCR @") == "7\t1\t1"
        assert heard() == "second"


@case()
def message_that_may_be_lost_says_so_and_stops_nothing(do, stage):
    stage.relay.at("PUBLISH", cut_before)
    message, count = do("pipeline", "PUBLISH @ hello", "INCR @").split("\t")
    assert message.startswith(UNKNOWN) and count == "1"


@case("node", repeat_for_s=2)
def watch_guards_a_block_behind_a_refused_message_and_ends_with_it(do, stage):
    do("watch", "@")
    stage.ask("INCR @")
    for _ in range(100):
        stage.relay.at("PUBLISH", answer(b"+OK\r\n-TRYAGAIN busy\r\n"))
    assert "TRYAGAIN" in do("own", "block_behind_a_message @")
    stage.relay.faults.clear()
    assert stage.ask("INCR @") == 2
    assert do("block", "INCR @") == "[3]"


@case()
def write_in_doubt_is_unknown_if_the_login_is_refused(do, stage):
    stage.relay.at("INCR", then_turn_away(cut_at_reply(1), 600, b"-WRONGPASS no\r\n" * 8))
    assert do("call", "INCR @").startswith(UNKNOWN)


@case()
def first_message_on_a_connection_that_was_closed_while_idle(do, stage):
    with stage.listening("@") as heard:
        stage.relay.cut_all()
        time.sleep(2)
        assert do("call", "PUBLISH @ hello") == "1"
        assert heard() == "hello"


# Jedis leaves it to the application to subscribe again.
@case("python asyncio node go")
def subscriber_loses_its_connection_twice(do, stage):
    do("subscribe", "@")
    do.start("hear")
    stage.relay.at("SUBSCRIBE", cut_before)
    stage.relay.cut_all()
    until(lambda: not stage.relay.faults)
    until(lambda: stage.ask("PUBLISH @ hello") and not do.lines.empty())
    assert do.result() == "hello"


@case("node")
def subscriber_with_another_clients_options_subscribes_again(do, stage):
    assert do("own", "subscriber_from_options @") == "1"
    do.start("hear")
    stage.relay.at("SUBSCRIBE", forward)
    stage.relay.cut_all()
    until(lambda: not stage.relay.faults)
    until(lambda: stage.ask("PUBLISH @ hello") and not do.lines.empty())
    assert do.result() == "hello"


# Calls that are given up.


@case()
def call_that_is_given_up_leaves_no_reply_behind(do, stage):
    stage.relay.at("EARLIER", delay_until_hang_up)
    assert do("call", "ECHO earlier", limit_ms=2000).startswith("-")
    assert do("call", "ECHO later") == "later"


@case()
def write_that_is_cancelled_is_not_delivered_late(do, stage):
    assert_that_write_is_taken_back(do, stage, limit_ms=2000)


@case()
def pop_that_is_given_up_leaves_its_element(do, stage):
    do("call", "RPUSH @ job")
    stage.relay.at("BLPOP", delay_until_hang_up)
    assert do("pop", "@ 0", limit_ms=2000).startswith("-")
    until(lambda: stage.relay.last_words is not None)
    words = stage.relay.last_words.split()
    assert words[-3::2] == [b"QUIT", words[4]]
    until(lambda: stage.ask(f"ONCEUSED {words[4].decode()}:1 @"))
    until(lambda: stage.ask("LRANGE @ 0 -1") == ["job"])


@case()
def pop_that_is_given_up_with_no_connection_leaves_its_element(do, stage):
    do("call", "RPUSH @ job")
    stage.relay.at("BLPOP", then_turn_away(cut_at_reply(1), 600))
    assert do("pop", "@ 0", limit_ms=2000).startswith("-")
    until(lambda: stage.ask("LLEN @") == 0)
    stage.relay.turn_away(0)
    until(lambda: stage.ask("LRANGE @ 0 -1") == ["job"])


@case()
def pop_that_is_given_up_with_its_reply_on_the_way_leaves_its_element(do, stage):
    do("call", "RPUSH @ job")
    stage.relay.at("BLPOP", mute)
    assert do("pop", "@ 0", limit_ms=2000).startswith("-")
    until(lambda: stage.ask("LRANGE @ 0 -1") == ["job"])


@case()
def watch_that_is_given_up_aborts_no_later_block(do, stage):
    stage.relay.at("WATCH", mute)
    assert do("watch", "@", limit_ms=2000).startswith("-")
    if stage.language != "java":
        do("unwatch")
    assert do("block", "INCR @other") == "[1]"


@case(repeat_for_s=1)
def watch_that_failed_aborts_no_later_block(do, stage):
    stage.relay.at("WATCH", then_turn_away(cut_before, 600))
    assert do("watch", "@").startswith(UNKNOWN)
    stage.relay.turn_away(0)
    do("unwatch")
    until(lambda: do("call", "ECHO back") == "back")
    assert do("block", "INCR @other") == "[1]"


@case()
def watch_outlives_a_read_that_failed_until_it_is_ended(do, stage):
    for end, reply in [(lambda: None, "aborted"), (lambda: do("unwatch"), "[1]")]:
        do("watch", "@")
        stage.relay.at("GET", cut_before)
        stage.relay.at("GET", answer(b"-ERR it is too late\r\n-TRYAGAIN no\r\n"))
        assert do("read", "@").startswith(UNKNOWN)
        stage.ask("SET @ theirs")
        end()
        assert do("block", "INCR @other") == reply


# Passwords.


@case(has_own_user=True)
def password_is_changed(do, stage):
    stage.administer("password", stage.user, "--keep-old", password="the-second-password")
    do("password", "the-second-password")

    def revoke(link, request):
        stage.administer("password", stage.user, "--drop-old")
        link.close()

    stage.relay.at("INCR", revoke)
    assert [do("call", "INCR @") for _ in range(3)] == ["1", "2", "3"]


@case(has_own_user=True)
def write_that_was_denied_is_not_run_by_a_repeat_with_more_rights(do, stage):
    def become(access):
        stage.relay.turn_away(600)
        stage.administer("remove", stage.user)
        stage.administer("add", stage.user, "--access", access, password=PASSWORD)
        stage.relay.turn_away(0)

    def promote_after_the_denial(link, request):
        stage.relay.turn_away(600)
        cut_at_reply(2)(link, request)
        until(lambda: link.replies_left == 0)
        become("read-write")

    become("read-only")
    until(lambda: do("call", "ECHO back") == "back")
    stage.relay.at("INCR", promote_after_the_denial)
    denial, read = do("pipeline", "INCR @", "GET @").split("\t")
    assert ("no permissions" in denial, read, stage.ask("GET @")) == (True, "nil", None)


@case("python asyncio go java")
def provider_fails_while_a_write_is_in_doubt(do, stage):
    do("password", "fail-once")
    stage.relay.at("INCR", cut_at_reply(1))
    assert do("call", "INCR @") == "1"


# What only some libraries have.


@like_plain("node go")
def automatic_pipeline(do, stage):
    assert do("own", "automatic_pipeline @") == "OK"


@case("python go")
def cache_is_refused(do, stage):
    assert "client-side cache" in do("own", "cache @")


@case("python")
def exception_at_any_point_leaves_no_reply_behind(do, stage):
    assert do("own", "interrupted @") == "mine"


@case("python asyncio")
def options_of_redis_py(do, stage):
    stage.relay.at("INCR", cut_at_reply(1))
    assert do("own", "single @") == "1"
    assert do("call", "AUTH default wrong").endswith("(AuthenticationError)")
    assert "a pool of its own" in do("own", "busy_pool @")


@case("python asyncio")
def calls_wait_for_a_connection(do, stage):
    assert do("own", "crowd @") == "[1 300]"
    assert do("own", "busy_workers @n") == "3"


@case("python asyncio")
def closing_a_client_ends_a_pop_but_lets_a_write_finish(do, stage):
    for command, reply in [("INCRBY", "0"), ("BLPOP", UNKNOWN)]:
        stage.relay.at(command, lambda link, request: (mute(link, request), stage.ask("RPUSH @sent 1")))
        assert do("own", f"closed_during {command}~@").startswith(reply)


@case("python asyncio")
def retry_of_redis_py_repeats_no_write(do, stage):
    stage.relay.at("INCR", cut_at_reply(1))
    stage.relay.at("INCR", answer(b"-ERR it is too late\r\n-TRYAGAIN no\r\n"))
    assert do("own", "retrying @").startswith(UNKNOWN)
    assert stage.ask("GET @") == "1"


@case("node rust")
def command_with_an_untagged_key_keeps_its_place_among_later_calls(do, stage):
    for first, later in [("@first", "{@%d}a"), ("{@}first", "@%db"), ("@first2", "@%dc")]:
        keys, overtakers = [later % number for number in range(20)], []

        def look_for_overtakers(keys=keys, overtakers=overtakers):
            time.sleep(1)
            overtakers.append(stage.ask("EXISTS " + " ".join(keys)))

        stage.relay.at("FIRST", hold(look_for_overtakers))
        batches = len(stage.relay.headers)
        verb = "turn_by_turn" if stage.language == "node" else "pipeline"
        assert do(verb, *(f"INCR {key}" for key in [first, *keys])).split("\t") == ["1"] * 21
        # All the later calls have gone together, once the first needed no repeat. In Rust, some may have gone with it.
        assert overtakers == [0] and len(stage.relay.headers) - batches in {"node": [2], "rust": [1, 2]}[stage.language]


@case("node rust", has_own_user=True, order="tag")
def order_is_kept_as_soon_as_the_operator_has_changed_it(do, stage):
    def refuse(link, request):
        time.sleep(1)
        overtakers.append(stage.ask("EXISTS " + " ".join(keys)))
        link.near.sendall(b"+OK\r\n" + b"-TRYAGAIN busy\r\n" * int(request.split(b"\r\n")[6]))

    keys, overtakers = [f"@{number}" for number in range(20)], []
    stage.administer("set", stage.user, "--order", "connection")
    for _ in range(3):
        stage.relay.at("GIFT", refuse)
    verb = "turn_by_turn" if stage.language == "node" else "pipeline"
    assert do(verb, *(f"INCR {key}" for key in ["@gift", *keys])).split("\t") == ["1"] * 21
    assert overtakers and not any(overtakers)


@case(has_own_user=True, order="tag")
def connections_own_order_outlives_its_socket(do, stage):
    assert do("call", "CLIENT ORDER CONNECTION") == "OK"
    stage.relay.at("INCR", cut_before)
    assert (do("call", "INCR @"), do("call", "CLIENT ORDER")) == ("1", "connection")


@case("node")
def repeat_is_not_overtaken_at_a_key_that_an_option_names(do, stage):
    do("call", "RPUSH {@a} 1")
    for _ in range(5):
        stage.relay.at("SORT", answer(b"+OK\r\n-TRYAGAIN busy\r\n"))
    assert do("own", "sort_and_delete @") == "[1 1]"


@like_plain("node")
def later_block_does_not_use_up_a_watch(do, stage):
    do("watch", "@")
    stage.ask("SET @ theirs")
    assert do("own", "overtaking_block @") == "[aborted [1]]"


@like_plain("node")
def message_stays_behind_the_write_before_it(do, stage):
    with stage.listening("@") as heard:
        do("own", "overtaking_message @")
        assert [heard(), heard()] == ["first", "second"]


@like_plain("node", protocol=2)
def subscription_stays_behind_the_write_before_it(do, stage):
    assert do("own", "overtaking_subscription @") == "[1 1 [pong ]]"


@case("node")
def subscriptions_of_one_turn_go_out_together(do, stage):
    def cut_if_together(link, request):
        (cut_before if link.is_mute else answer(b"-ERR it came by itself\r\n"))(link, request)

    stage.relay.at("SUBSCRIBE", mute)
    stage.relay.at("UNSUBSCRIBE", cut_if_together)
    assert do("own", "several_subscriptions @") == "[1 2 1]"


@like_plain("node")
def buffer_may_be_used_again_after_the_call(do, stage):
    assert do("own", "reused_buffer @") == "[a b c]"


@like_plain("node")
def calls_of_one_turn(do, stage):
    assert do("own", "read_before_pop @") == "job"
    assert do("own", "last_write @") == "[1 OK]"


@case("node")
def block_has_its_script_although_the_first_use_was_lost(do, stage):
    stage.relay.at("EVAL", answer(b"-ERR it is too late\r\n" + b"-TRYAGAIN no\r\n" * 5))
    assert do("own", "defined_script @").startswith(UNKNOWN)
    assert do("own", "defined_script @") == "[-1 -2 1]"


@case("node")
def cluster_and_sentinel_clients_are_refused(do, stage):
    assert "no cluster client" in do("own", "cluster @")
    assert "the option sentinels" in do("own", "sentinels @")


@like_plain("go")
def subscriber_may_begin_without_a_channel(do, stage):
    assert do("own", "empty_subscription @") == "subscribe: @"
    assert do("own", "subscription_behind_ping @") == "subscribe: @"


@case("go")
def tracking_is_refused_as_a_first_command_too(do, stage):
    assert do("own", "tracking @").startswith("-ERR tracking")


@case("go java", protocol=2)
def pooled_connection_is_protected_after_a_subscribers_command(do, stage):
    do("call", "UNSUBSCRIBE")
    stage.relay.at("INCR", cut_at_reply(0))
    assert do("call", "INCR @") == "1"


@case("go")
def client_may_be_made_with_anothers_dialer(do, stage):
    assert do("own", "copy @") == "1"


@case("rust")
def ping_echo_and_functions(do, stage):
    assert do("pipeline", "PING", "ECHO hello") == "PONG\thello"
    code = "#!lua name=@\nredis.register_function('@', function(keys) return redis.call('INCR', keys[1]) end)"
    stage.store.function_load(code.replace("@", stage.prefix))
    stage.relay.at("FCALL", cut_at_reply(0))
    assert do("call", "FCALL @ 1 @") == "1"


@case("java")
def listener_that_has_ended_shifts_no_replies(do, stage):
    assert do("own", "late_ping @") == "mine"


@case("java")
def pipeline_that_failed_runs_nothing_more(do, stage):
    stage.relay.cut_all()
    time.sleep(0.1)
    assert do("own", "pipeline_used_again @") == "[true nil]"
