"""One hub with two desks, each node in its own process, and clients for HTTP, WebSockets, SW-P-08 and tally.

It builds on field/rig.py, which must be on PYTHONPATH. Nodes take six ports each, from BASE_PORT.
"""
import base64
import contextlib
import http.client
import json
import os
import signal
import socket
import struct
import subprocess
import sys
import tempfile
import threading
import time

from rig import BASE, BINARY, HOST, Panel, at, connect, give_up, wait_for
from rig import _keys
import queue

CONTROL = "--control" in sys.argv
DESKS = {"h/desk": BASE + 60, "h/desk2": BASE + 61}
PANELS = {"h/desk": BASE + 65, "h/desk2": BASE + 66}
NMOS = BASE + 67  # And the next.
ROUTERS = ["h/r1", "h/r2", "h/r3"]


def place(number, **more):
    return {"address": at(BASE + 6 * number), "workers": 1, **more}


def text_of(productions, venues=None, desk=None, desk2=None, receivers=None, top=None, video=None):
    """`venues` and `productions` are lists of tables. There is room for two venues and two receivers."""
    text = _keys({"name": "control", **(top or {})})
    text += "[video]\n" + _keys({"fps": "50", "mbps": 0.2, **(video or {})}) + "[network]\npaths = 2\ndelay_ms = 5\n"
    for number, venue in enumerate(venues or [{"name": "v", "cameras": 4}]):
        text += "[[venue]]\n" + _keys({**place(number), **venue})
    text += "[[hub]]\n" + _keys({
        "name": "h", "router": [place(number) for number in (2, 3, 4)],
        "receiver": [place(7 + number, **keys) for number, keys in enumerate(receivers or [{}])],
        "desk": [place(5, listen=at(DESKS["h/desk"]), **(desk or {})),
                 place(6, listen=at(DESKS["h/desk2"]), **(desk2 or {}))]})
    return text + "".join("[[production]]\n" + _keys({"window_ms": 40, **each}) for each in productions)


def check_text(text, files=None):
    """`framelock check` on a show that is never started: its exit status and its words."""
    with tempfile.TemporaryDirectory() as folder:
        for name, data in {"show.toml": text.encode(), **(files or {})}.items():
            with open(os.path.join(folder, name), "wb") as file:
                file.write(data)
        done = subprocess.run([BINARY, "check", os.path.join(folder, "show.toml")], capture_output=True, text=True, timeout=30)
        return done.returncode, (done.stdout + done.stderr).strip()


def request(port, method, path, body=None, headers=None, timeout=12):
    """The status, and the body as JSON if it is that."""
    link = http.client.HTTPConnection(HOST, port)
    link.sock = connect(port)
    link.sock.settimeout(timeout)
    try:
        link.request(method, path, body if body is None or isinstance(body, (str, bytes)) else json.dumps(body),
                     headers or {})
        answer = link.getresponse()
        text = answer.read()
        return answer.status, json.loads(text) if "json" in answer.getheader("content-type", "") else text
    finally:
        link.close()


class Cluster:
    """`with Cluster(text) as show:` runs every node from a temporary folder until the block ends."""

    def __init__(self, text, venues=("v",), receivers=("h/receiver",), tokens=None, files=None, binary=BINARY):
        self.text, self.files, self.nodes = text, files or {}, {}
        self.binary = os.path.abspath(binary) if os.sep in binary else binary
        self.roles = {**dict.fromkeys(ROUTERS, "router"), **dict.fromkeys(DESKS, "desk"),
                      **dict.fromkeys(venues, "venue"), **dict.fromkeys(receivers, "receiver")}
        self.rights = {"boss": ["-p", "*", "--supervisor"], "anna": ["-p", "*"], "ben": ["-p", "*"], **(tokens or {})}

    def __enter__(self):
        self._folder = tempfile.TemporaryDirectory()
        self.folder = self._folder.name
        try:
            for name, data in {"show.toml": self.text.encode(), **self.files}.items():
                with open(os.path.join(self.folder, name), "wb") as file:
                    file.write(data)
            self.tokens = {}
            self.must("secrets", "show.toml")
            for name, rights in self.rights.items():
                self.tokens[name] = self.must("token", "add", name, *rights).split()[0]
            self.start(*self.roles)
            if not wait_for(self.is_live, 25):
                self.run("apply", "--new", "--yes", "show.toml")
                if not wait_for(self.is_live, 15):
                    give_up("the show did not come up:\n" + self.log("h/r1")[-1500:] + self.log("h/desk")[-1500:])
            time.sleep(1)
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        self.kill(*self.nodes)
        self._folder.cleanup()

    def start(self, *names):
        for name in names:
            with open(os.path.join(self.folder, name.replace("/", "-") + ".log"), "a") as log:
                self.nodes[name] = subprocess.Popen([self.binary, self.roles[name], "show.toml", name], cwd=self.folder,
                                                    stdin=subprocess.DEVNULL, stdout=log, stderr=log)

    def signal(self, number, *names):
        for name in names:
            self.nodes[name].send_signal(number)

    def kill(self, *names):
        self.signal(signal.SIGKILL, *names)
        for name in names:
            self.nodes[name].wait()

    def log(self, name):
        with open(os.path.join(self.folder, name.replace("/", "-") + ".log"), errors="replace") as file:
            return file.read()

    def run(self, *words, who="boss", timeout=40):
        done = subprocess.run([self.binary, *words], cwd=self.folder, capture_output=True, timeout=timeout,
                              env={**os.environ, "FRAMELOCK_TOKEN": self.tokens.get(who, "")})
        return done.returncode, (done.stdout + done.stderr).decode(errors="replace").strip()

    def must(self, *words, **more):
        status, words_back = self.run(*words, **more)
        return words_back if status == 0 else give_up(f"{words}: {words_back}")

    def apply(self, text, *options):
        with open(os.path.join(self.folder, "show.toml"), "w") as file:
            file.write(text)
        return self.run("apply", "show.toml", *options)

    def is_live(self):
        try:
            return all(each["live"] for desk in DESKS for each in self.api("/v1/outputs", desk=desk)["outputs"])
        except (OSError, KeyError, http.client.HTTPException):
            return False

    def call(self, path, body=None, who="anna", desk="h/desk", **more):
        return request(DESKS[desk], "GET" if body is None else "POST", path, body,
                       {"Authorization": "Bearer " + self.tokens[who]}, **more)

    def api(self, *words, **more):
        return self.call(*words, **more)[1]

    def acked(self, path, body, **more):
        answer = self.api(path, body, **more)
        return answer if answer.get("result") == "ack" else give_up(f"{body} was answered {answer}")

    def clock(self, **more):
        return self.api("/v1/clock", **more)

    def outputs(self, **more):
        return {each["name"]: each for each in self.api("/v1/outputs", **more)["outputs"]}

    def cuts(self, query=""):
        return [row for row in self.api("/v1/as-run" + query)["cuts"] if "notice" not in row]

    def alarms(self):
        return {each["kind"]: each["text"] for each in self.api("/v1/status?metric=none")["alarms"]}

    def socket(self, path="/v1/commands", who="anna", desk="h/desk", **more):
        return Socket(DESKS[desk], path, self.tokens[who], **more)

    def megabytes(self, name, field="VmRSS"):
        with open(f"/proc/{self.nodes[name].pid}/status") as file:
            return next(int(line.split()[1]) for line in file if line.startswith(field)) // 1024


class Socket:
    """A WebSocket. Unless `reads` is false, a thread puts each message in `heard`, and None at the end."""

    def __init__(self, port, path, token, reads=True):
        self.link, self.heard, self.closed = connect(port), queue.Queue(), None
        self.link.sendall((f"GET {path} HTTP/1.1\r\nHost: {at(port)}\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n"
                           f"Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: {base64.b64encode(os.urandom(16)).decode()}"
                           f"\r\nAuthorization: Bearer {token}\r\n\r\n").encode())
        self.stream = self.link.makefile("rb")
        self.status = int((self.stream.readline().split() + [0, 0])[1])
        while self.stream.readline().strip():
            pass
        self.link.settimeout(None)
        self.sending = threading.Lock()
        if reads and self.status == 101:
            threading.Thread(target=self.read, daemon=True).start()

    def read(self):
        with contextlib.suppress(OSError, ValueError):
            while True:
                kind, size = self.stream.read(2)
                if size >= 126:
                    size = int.from_bytes(self.stream.read(2 if size == 126 else 8), "big")
                message = self.stream.read(size)
                if kind & 15 == 1:
                    self.heard.put({**json.loads(message), "at": time.monotonic()})
                elif kind & 15 == 9:
                    self.send(message, 10)
                elif kind & 15 == 8:
                    self.closed = int.from_bytes(message[:2], "big"), message[2:].decode()
                    break
        self.heard.put(None)

    @staticmethod
    def framed(body, kind=1):
        data = body if isinstance(body, bytes) else json.dumps(body, separators=(",", ":")).encode()
        size = (bytes([0x80 | len(data)]) if len(data) < 126 else b"\xfe" + len(data).to_bytes(2, "big")
                if len(data) < 65536 else b"\xff" + len(data).to_bytes(8, "big"))
        return bytes([0x80 | kind]) + size + bytes(4) + data

    def send(self, body, kind=1):
        with self.sending:
            self.link.sendall(self.framed(body, kind))

    def next(self, *types, seconds=10):
        end = time.monotonic() + seconds
        with contextlib.suppress(queue.Empty):
            while (message := self.heard.get(timeout=max(0.001, end - time.monotonic()))) is not None:
                if message["type"] in types:
                    return message

    def ask(self, body, seconds=10):
        self.send(body)
        return self.next("answer", "error", seconds=seconds)

    def close(self):
        with contextlib.suppress(OSError):
            self.link.shutdown(socket.SHUT_RDWR)
        self.link.close()


def swp08(desk="h/desk", **more):
    return {"swp08": {"listen": at(PANELS[desk]), "accept": [HOST, "127.0.0.2"], **more}}


class DeskPanel(Panel):
    def __init__(self, desk="h/desk", source=HOST):
        self.link = socket.create_connection((HOST, PANELS[desk]), 5, (source, 0))
        self.link.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        self.link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)

    def say(self, *data, seconds=0.6):
        """The messages that come back, in hex."""
        return [each if each == "CLOSED" else each.hex(" ") for each in self.ask(*data, seconds=seconds)
                if each not in ("ACK", "NAK")]


class Nmos:
    """A control system's view of one node."""

    def __init__(self, kind, port=NMOS):
        self.kind, self.port = kind, port
        if not wait_for(self.is_up, 10):
            give_up("NMOS does not answer")
        self.ids = {each["label"]: each["id"] for each in request(port, "GET", f"/x-nmos/node/v1.3/{kind}")[1]}

    def is_up(self):
        with contextlib.suppress(OSError):
            return request(self.port, "GET", "/x-nmos")[0] == 200

    def path(self, name, part):
        return f"/x-nmos/connection/v1.1/single/{self.kind}/{self.ids[name]}/{part}"

    def get(self, name, part="active"):
        return request(self.port, "GET", self.path(name, part))[1]

    def port_of(self, name):
        return self.get(name)["transport_params"][0]["destination_port"]

    @staticmethod
    def change(legs=None, after=None, **more):
        when = ({"mode": "activate_immediate"} if after is None else
                {"mode": "activate_scheduled_relative", "requested_time": f"{int(after)}:{round(after % 1 * 1e9)}"})
        return {"activation": when, **({"transport_params": legs} if legs else {}), **more}

    def patch(self, name, *words, **more):
        return request(self.port, "PATCH", self.path(name, "staged"), self.change(*words, **more))

    def bulk(self, changes):
        body = [{"id": self.ids[name], "params": change} for name, change in changes.items()]
        return request(self.port, "POST", f"/x-nmos/connection/v1.1/bulk/{self.kind}", body)[1]
