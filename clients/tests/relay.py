"""A load balancer in front of one node, which breaks connections at chosen points."""

import contextlib
import re
import socket
import threading
import time

STARTING = b"-TRYAGAIN this node is starting: it looks for its cluster\r\n"
OUT_OF_TOUCH = b"-TRYAGAIN this node has not heard from a majority of regions lately\r\n"
FULL = b"-ERR max number of clients reached\r\n"
READING = re.compile(rb"\*2\r\n:(\d+)\r\n:(\d{13})\r\n")


def in_background(work, *arguments):
    def quietly():
        with contextlib.suppress(OSError):
            work(*arguments)

    threading.Thread(target=quietly, daemon=True).start()


def read_frame(stream):
    line = stream.readline()
    if not line.endswith(b"\r\n"):
        raise ConnectionResetError
    if line[0] in b"$=" and int(line[1:]) >= 0:
        return line + stream.read(int(line[1:]) + 2)
    if line[0] in b"*~>%":
        return line + b"".join(read_frame(stream) for _ in range(int(line[1:]) * (2 if line[:1] == b"%" else 1)))
    return line


class Link:
    """One client's connection. A fault is a function that gets it and a request, in place of `forward`."""

    def __init__(self, relay, near):
        self.relay, self.near, self.far = relay, near, socket.create_connection(("127.0.0.1", relay.node_port))
        self.is_frozen = self.is_mute = self.is_out_of_touch = False
        self.replies_left, self.own_questions = None, 0
        self.requests = near.makefile("rb")
        for side in (self.near, self.far):
            side.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)

    def pass_requests(self):
        with contextlib.suppress(OSError):
            while request := read_frame(self.requests):
                words = request.split(b"\r\n")[2::2]
                if words[:2] == [b"INFO", b"onetrip"]:
                    # The Rust client's are no part of a request, and their replies take no place.
                    self.own_questions += 1
                    forward(self, request)
                    continue
                if self.is_frozen:
                    self.relay.stuck.append(self)
                    return
                if words[0].upper() == b"BATCH":
                    self.relay.headers.append(words)
                    count = 0 if words[-1] == b"KEPT" else int(words[2])
                    request += b"".join(read_frame(self.requests) for _ in range(count))
                    if self.is_out_of_touch:
                        self.near.sendall(b"+OK\r\n" + OUT_OF_TOUCH * int(words[2]))
                        continue
                self.relay.fault_for(request)(self, request)
        self.close()

    def pass_replies(self):
        with contextlib.suppress(OSError), self.far.makefile("rb") as replies:
            while reply := read_frame(replies):
                self.relay.refusals += reply.startswith(b"-TRYAGAIN the write could not be run in time")
                if reading := READING.fullmatch(reply):
                    skewed = (int(ms) + skew for ms, skew in zip(reading.groups(), self.relay.skews_ms, strict=True))
                    reply = b"*2\r\n:%d\r\n:%d\r\n" % tuple(skewed)
                if self.own_questions and b"\ncluster_id:" in reply:
                    self.own_questions -= 1
                elif self.replies_left == 0:
                    break
                elif self.replies_left:
                    self.replies_left -= 1
                if not self.is_mute:
                    # The Rust client goes where CLUSTER SLOTS sends it.
                    self.near.sendall(reply.replace(b"\n:%d\r" % self.relay.node_port, b"\n:%d\r" % self.relay.port))
        self.close()

    def close(self):
        for side in (self.near, self.far):
            with contextlib.suppress(OSError):
                side.shutdown(socket.SHUT_RDWR)


def forward(link, request):
    for at in range(0, len(request), 1 << 16):
        link.far.sendall(part := request[at : at + (1 << 16)])
        time.sleep(len(part) * link.relay.seconds_a_byte)


def hold(wait, early_bytes=0):
    """The request lies in the relay, whatever becomes of its client."""

    def fault(link, request):
        forward(link, request[:early_bytes])
        wait()
        forward(link, request[early_bytes:])

    return fault


def cut_before(link, request):
    link.close()


def cut_during(link, request):
    forward(link, request[:-4])
    link.close()


def cut_at_reply(place):
    """The node has given this reply, but it is lost. That of BATCH has place 0."""

    def fault(link, request):
        link.replies_left = place
        forward(link, request)

    return fault


def mute(link, request):
    link.is_mute = True
    forward(link, request)


def answer(replies):
    return lambda link, request: link.near.sendall(replies)


def delay_until_hang_up(link, request):
    """The node gets the request together with the client's last words."""
    link.relay.last_words = request + link.requests.read()
    mute(link, link.relay.last_words)


def then_turn_away(fault, seconds, reply=b""):
    """After the fault, new connections get this reply for a while, and are closed."""

    def both(link, request):
        link.relay.turn_away(seconds, reply)
        fault(link, request)

    return both


class Relay:
    def __init__(self, node_port):
        self.node_port, self.links, self.faults = node_port, [], []
        self.closed_until, self.refusal, self.last_words = 0, b"", None
        self.largest_bytes = self.seconds_a_byte = 0
        # The words of each BATCH line, and how many writes the node has refused as overdue.
        self.headers, self.refusals = [], 0
        # What is added to the connection's clock and to the cluster's date, in each reading.
        self.skews_ms = (0, 0)
        # The frozen links in which a request has begun.
        self.stuck = []
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 64 << 10)
        self.port = self.listener.getsockname()[1]
        in_background(self.accept)

    def accept(self):
        while True:
            near = self.listener.accept()[0]
            if time.monotonic() < self.closed_until:
                in_background(self.refuse, near)
            else:
                self.links.append(link := Link(self, near))
                in_background(link.pass_requests)
                in_background(link.pass_replies)

    def refuse(self, near):
        with near:
            near.recv(1 << 16)
            near.sendall(self.refusal)
            near.shutdown(socket.SHUT_WR)
            while near.recv(1 << 16):
                pass

    def at(self, word, fault):
        """Faults wait in line, each for a request that has its word."""
        self.faults.append((word.encode(), fault))

    def fault_for(self, request):
        self.largest_bytes = max(self.largest_bytes, len(request))
        return self.faults.pop(0)[1] if self.faults and self.faults[0][0] in request.upper() else forward

    def turn_away(self, seconds, reply=b""):
        self.closed_until, self.refusal = time.monotonic() + seconds, reply

    def freeze(self):
        """The connections that there are take nothing more, and say nothing."""
        for link in self.links:
            link.is_frozen = True

    def lose_touch(self):
        """The connections that there are lead to a node that is cut off from the others."""
        for link in self.links:
            link.is_out_of_touch = True

    def cut_all(self):
        for link in list(self.links):
            link.close()

    def close(self):
        self.listener.shutdown(socket.SHUT_RDWR)
        self.listener.close()
        self.cut_all()
        self.links.clear()
