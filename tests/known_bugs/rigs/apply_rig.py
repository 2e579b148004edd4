"""A small show on loopback, for the cases on changing a show. Standard library only.

FRAMELOCK names the program. Each node has an address of its own in 127.0.0.0/8, and uses the ports from BASE_PORT up.
A desk's API is at BASE_PORT+60. A case exits with 0 for the right behaviour, 1 for the bug, and 2 if it was not set up.
"""
import copy
import http.client
import json
import os
import shutil
import signal
import socket
import struct
import subprocess
import sys
import tempfile
import time
import zlib

BINARY = os.path.abspath(os.environ["FRAMELOCK"]) if os.sep in os.environ["FRAMELOCK"] else os.environ["FRAMELOCK"]
BASE = int(os.environ["BASE_PORT"])
API, MONITOR = BASE + 60, BASE + 80
CONTROL = "--control" in sys.argv
signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))


def _could_not_run(*error):
    sys.__excepthook__(*error)
    print(f"SETUP FAILED: {error[1]!r}", flush=True)
    os._exit(2)


sys.excepthook = _could_not_run
_results = []


def expect(expected, got, ok):
    _results.append(bool(ok))
    print(f"expected: {expected}\n     got: {got}   [{'ok' if ok else 'WRONG'}]", flush=True)


def finish():
    passed = bool(_results) and all(_results)
    print("PASS" if passed else "FAIL")
    sys.exit(0 if passed else 1)


def give_up(why):
    print(f"SETUP FAILED: {why}")
    sys.exit(2)


def wait_for(test, seconds):
    end = time.monotonic() + seconds
    while not (result := test()) and time.monotonic() < end:
        time.sleep(0.05)
    return result


def place(number, **more):
    return {"address": f"127.0.0.{10 + number}:{BASE}", **more}


def _value(value):
    if isinstance(value, dict):
        return "{ " + ", ".join(f"{key} = {_value(item)}" for key, item in value.items()) + " }"
    if isinstance(value, list):
        return "[" + ", ".join(map(_value, value)) + "]"
    return json.dumps(value, ensure_ascii=False)


def toml(table, path=()):
    def is_tables(value):
        return isinstance(value, list) and value and isinstance(value[0], dict) and len(path) < 2
    text = "".join(f"{key} = {_value(value)}\n" for key, value in table.items() if not is_tables(value))
    for key, value in table.items():
        for item in value if is_tables(value) else []:
            text += f"\n[[{'.'.join((*path, key))}]]\n" + toml(item, (*path, key))
    return text


def hub(name="h", first=1, routers=3, api=API):
    return {"name": name, "router": [place(first + n) for n in range(routers)],
            "receiver": [place(first + routers)], "desk": [place(first + routers + 1, listen=f"127.0.0.1:{api}")]}


def plain_show(cameras=3, outputs=2):
    return {"name": "case", "video": {"fps": "50", "mbps": 0.5}, "network": {"paths": 2, "delay_ms": 5},
            "venue": [{"name": "v", **place(0), "cameras": [f"cam{n + 1}" for n in range(cameras)]}],
            "hub": [hub()],
            "production": [{"name": "p", "delay_ms": 200, "window_ms": 40,
                            "outputs": [f"out{n + 1}" for n in range(outputs)]}]}


def nodes_of(show):
    """Name -> role."""
    found = {}
    for venue in show["venue"]:
        for number, gateway in enumerate(venue.get("gateway", []), 1):
            found[f"{venue['name']}/{gateway.get('name', f'g{number}')}"] = "venue"
        if "gateway" not in venue:
            found[venue["name"]] = "venue"
    for each in show["hub"]:
        for role in "router", "receiver", "desk":
            for number, node in enumerate(each.get(role, []), 1):
                name = f"r{number}" if role == "router" else role + (str(number) if number > 1 else "")
                found[f"{each['name']}/{node.get('name', name)}"] = role
    return found


def png(red, green, blue, width=16, height=9, compress=True):
    """A flat picture."""
    def chunk(kind, data):
        return struct.pack("!I", len(data)) + kind + data + struct.pack("!I", zlib.crc32(kind + data))
    rows = (b"\0" + bytes([red, green, blue]) * width) * height
    return (b"\x89PNG\r\n\x1a\n" + chunk(b"IHDR", struct.pack("!IIBBBBB", width, height, 8, 2, 0, 0, 0))
            + chunk(b"IDAT", zlib.compress(rows, 6 if compress else 0)) + chunk(b"IEND", b""))


class Show:
    """`with Show(show) as s:` makes the engineers' folder. Whatever is started in the block ends with it.

    With `apart`, each node has a folder of its own, with its bundle and a copy of the file, as docs/deploying.md has it.
    """

    def __init__(self, show, apart=True, files=None):
        self.show, self.apart, self.files = copy.deepcopy(show), apart, files or {}
        self.nodes, self.children, self.roles = {}, [], nodes_of(show)

    def __enter__(self):
        self.root = tempfile.mkdtemp(prefix="apply-")
        self.folder = os.path.join(self.root, "engineer")
        os.mkdir(self.folder)
        try:
            self.write(self.show)
            for name, data in self.files.items():
                self.put(name, data)
            self.must("secrets", "show.toml")
            self.token = self.new_token("anna", "--supervisor")
            self.other = self.new_token("bob")
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        for child in self.children:
            if child.poll() is None:
                os.killpg(child.pid, signal.SIGKILL)  # The group that `spawn` made.
            child.wait()
        if os.environ.get("KEEP"):
            return print("kept", self.root)
        shutil.rmtree(self.root, ignore_errors=True)

    def new_token(self, name, *more):
        done = subprocess.run([BINARY, "token", "add", name, "--production", "*", *more], cwd=self.folder,
                              capture_output=True, text=True, timeout=20)
        return give_up(done.stderr) if done.returncode else done.stdout.split()[0]

    def put(self, name, data, folder=None):
        path = os.path.join(folder or self.folder, name)
        os.makedirs(os.path.dirname(path), exist_ok=True)
        with open(path, "wb") as file:
            file.write(data if isinstance(data, bytes) else data.encode())

    def get(self, name, folder=None):
        with open(os.path.join(folder or self.folder, name), newline="", errors="replace") as file:
            return file.read()

    def write(self, show, folder=None):
        """Saves the show file, and keeps the line that names its version."""
        there = os.path.exists(os.path.join(folder or self.folder, "show.toml"))
        lines = self.get("show.toml", folder).splitlines(True) if there else []
        self.put("show.toml", toml(show) + "".join(line for line in lines if line.startswith("# Edited from")), folder)

    def second_folder(self, name="second"):
        """Another engineer's copy of the folder."""
        return shutil.copytree(self.folder, os.path.join(self.root, name), ignore=shutil.ignore_patterns("stores"))

    def home(self, name):
        if not self.apart:
            return self.folder
        folder = os.path.join(self.root, name.replace("/", "-"))
        if not os.path.exists(folder):
            os.makedirs(os.path.dirname(os.path.join(folder, "secrets", name)), mode=0o700)
            for each in [name + ".bundle"] + ["tokens.json"] * (self.roles[name] == "desk"):
                shutil.copy(os.path.join(self.folder, "secrets", each), os.path.join(folder, "secrets", each))
            shutil.copy(os.path.join(self.folder, "show.toml"), folder)
        return folder

    def upgrade(self, program):
        """Step 3 of the changelog."""
        global BINARY
        BINARY = program
        self.must("secrets", "show.toml")
        for name in self.roles if self.apart else []:
            shutil.copy(*(os.path.join(folder, "secrets", name + ".bundle") for folder in (self.folder, self.home(name))))

    def spawn(self, words, log, folder):
        with open(os.path.join(self.root, log), "a") as file:
            self.children.append(subprocess.Popen([BINARY, *words], cwd=folder, stdin=subprocess.DEVNULL, stdout=file,
                                                  stderr=file, env=self.environment(), start_new_session=True))
        return self.children[-1]

    def environment(self):
        settings = {key: value for key, value in os.environ.items() if not key.startswith("FRAMELOCK_")}
        return {**settings, "FRAMELOCK_TOKEN": getattr(self, "token", "none")}

    def start(self, *names):
        for name in names or self.roles:
            self.nodes[name] = self.spawn([self.roles[name], "show.toml", name], name.replace("/", "-") + ".log",
                                          self.home(name))

    def end(self, *names, by=signal.SIGKILL):
        processes = [self.nodes.pop(name) for name in names or list(self.nodes)]
        for process in processes:
            process.send_signal(by)
        for process in processes:
            wait_for(lambda: process.poll() is not None, 8)
            process.kill()
            process.wait()

    def log(self, name):
        return self.get(name.replace("/", "-") + ".log", self.root)

    def bring_up(self, up=False):
        if up:
            self.nodes["up"] = self.spawn(["up", "show.toml"], "up.log", self.folder)
        else:
            self.start()
        if self.apart:
            wait_for(lambda: self.call("/v1/clock")[0] == 200, 20)
            if not any(self.run("apply", "--new", "show.toml")[0] == 0 for _ in range(3)):
                give_up("the show was not founded")
        if not wait_for(self.is_on_air, 30):
            give_up("the show did not come up: " + str(self.call("/v1/outputs")))
        time.sleep(1)

    def run(self, *words, folder=None, quiet=False, timeout=60):
        done = subprocess.run([BINARY, *words], cwd=folder or self.folder, stdin=subprocess.DEVNULL, capture_output=True,
                              text=True, env=self.environment(), timeout=timeout, errors="replace")
        self.stdout, said = done.stdout, (done.stdout + done.stderr).strip()
        if not quiet and words[0] in ("apply", "reload", "join", "reset") and "--new" not in words:
            print(f"$ framelock {' '.join(words)}\n" + "".join(f"  | {line}\n" for line in said.splitlines())
                  + f"  exit status {done.returncode}", flush=True)
        return done.returncode, said

    def must(self, *words, **more):
        status, said = self.run(*words, **more)
        return give_up(f"`framelock {' '.join(words)}`: {said}") if status else said

    def apply(self, show, *more, folder=None, quiet=False):
        self.write(show, folder)
        return self.run("apply", "show.toml", *more, folder=folder, quiet=quiet)

    def in_force(self):
        self.run("show")
        return self.stdout

    def call(self, path, body=None, token=None, port=API):
        connection = http.client.HTTPConnection("127.0.0.1", port, timeout=12)
        try:
            connection.request("GET" if body is None else "POST", path, body and json.dumps(body),
                               {"Authorization": "Bearer " + (token or self.token)})
            answer = connection.getresponse()
            return answer.status, json.load(answer)
        except (OSError, ValueError, http.client.HTTPException) as error:
            return 0, {"error": repr(error)}
        finally:
            connection.close()

    def api(self, *words, **more):
        return self.call(*words, **more)[1]

    def outputs(self, **more):
        return {output["name"]: output for output in self.api("/v1/outputs", **more).get("outputs", [])}

    def is_on_air(self):
        outputs = self.outputs().values()
        return outputs and all(each["live"] and (each["name"] == "p/real" or (each["air"] or {}).get("state") == "on_air")
                               for each in outputs)

    def frame(self):
        return self.api("/v1/clock")["frame"]

    def acked(self, path, body, **more):
        for _ in range(3):
            if (answer := self.api(path, body, **more)).get("result") == "ack":
                return answer
            time.sleep(0.5)
        give_up(f"{body} was answered {answer}")

    def take(self, output, *cameras, **more):
        return self.acked("/v1/takes", {"changes": {output: list(cameras)}, **more})

    def status(self):
        return self.api("/v1/status?metric=show_version")

    def alarms(self):
        return [(alarm["kind"], alarm["subject"], alarm["text"]) for alarm in self.status().get("alarms", [])]

    def versions(self):
        return {node["name"]: node["version"] for node in self.status().get("nodes", [])}

    def cuts(self):
        return self.api("/v1/as-run").get("cuts", [])


RAW = "raw 128x72 4:2:2 8-bit"


def with_real_output(show):
    """Adds v/real, a camera that sends nothing, and p/real, which goes out as raw RTP to MONITOR."""
    show["venue"][0].setdefault("camera", []).append({"name": "real", "rtp": f"127.0.0.1:{BASE + 70}", "format": RAW})
    show["production"][0].setdefault("output", []).append(
        {"name": "real", "format": RAW, "rtp": {"to": f"127.0.0.1:{MONITOR}"}})
    return show


def colour_on_air():
    """Of the flat picture that p/real sends now: "red", "blue", "other", or None."""
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as monitor:
        monitor.bind(("127.0.0.1", MONITOR))
        monitor.settimeout(2)
        try:
            packets = [monitor.recv(2048) for _ in range(40)]
        except socket.timeout:
            return None
    blue, _, red, _ = max(packets, key=len)[-4:]
    return "red" if red > 200 else "blue" if blue > 200 else "other"
