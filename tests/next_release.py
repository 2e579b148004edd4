#!/usr/bin/env python3
"""next_release.py BUILD_DIR [CARELESS]: makes a pretend next release, and has a drill upgrade to it and go back.

It differs from this one in a message, a media packet, a rule of the schedule and what it signs. The edits also show how
a real one does that (docs/internals/protocols.md). CARELESS names a change that is to ignore the protocol in use:
message, media or rule. The drill must then fail."""

import json
import subprocess
import sys
import tempfile
import tomllib
from pathlib import Path

from mutants import HERE, SOURCE, compiler, edit, link

DRILL = HERE / "drills/next-release.toml"
RELEASE = "99.0.0"
SAYS = "uses protocol 2 for"
ROUTERS = ("london-r1", "london-r2", "london-r3")


def say_once(what: str) -> str:
    return f'[[maybe_unused]] static const int said = std::fputs("{SAYS} {what}\\n", stderr);'


def edits(careless: str) -> list[list[str]]:
    def is_new(change: str, protocol: str) -> str:
        return "true" if change == careless else f"{protocol} >= 2"

    send = "  parts_->mesh.send(now, to, topic, std::move(body), haste);"
    deliver = "  void deliver(MonoTime now, const Message& message) override {"
    read_list = "  std::memcpy(&list, joined.symbols.front(), sizeof list);"
    write_list = "  std::memcpy(first->data(), &list, sizeof list);"
    make = "void RecipeCache::follow(const Show& show, Id flow, const Cut& cut, const Cut& before) {"
    land = "  for (FrameNumber tried = from - 1; std::exchange(tried, from) != from;) {"
    sign = "void sign(ShowFile& file, ShowId show, const SigningKey& key) {"
    return [
        ["base/wire/protocol.cpp", "FRAMELOCK_VERSION, .oldest = 1, .newest = 1", f'"{RELEASE}", .oldest = 1, .newest = 2'],
        # Commands and their answers begin with a zero, which no message of protocol 1 may.
        ["base/node/node.cpp", send, f"""
            if ({is_new("message", "show().protocol")} && (topic == Topic::kCommand || topic == Topic::kAnswer)) {{
              {say_once("messages")}
              body.insert(body.begin(), 0);
            }}{send}"""],
        ["base/node/node.cpp", deliver, deliver + """
            if ((message.topic == Topic::kCommand || message.topic == Topic::kAnswer) && !message.body.empty() &&
                message.body[0] == 0)
              return deliver(now, {message.from, message.topic, {message.body.begin() + 1, message.body.end()}});"""],
        # An output's first packet has its list of layers inverted. Both replicas must change on one frame.
        ["media_plane/media/grain.cpp", "struct LayerEntry {", """}
            thread_local bool inverts_list = false;
            namespace {
            void invert(void* list, std::size_t bytes) {
              for (std::uint8_t& byte : MutableBytes(static_cast<std::uint8_t*>(list), bytes)) byte = ~byte;
            }
            struct LayerEntry {"""],
        ["media_plane/media/grain.cpp", read_list, read_list + "if (list.layers[0].bytes >> 31 != 0) invert(&list, sizeof list);"],
        ["media_plane/media/grain.cpp", "XXH32(joined.symbols.front(),", "XXH32(std::array{list_of(joined)}.data(),"],
        ["media_plane/media/grain.cpp", write_list,
         write_list + f"if (inverts_list) {{ {say_once('media')} invert(first->data(), sizeof list); }}"],
        ["roles/router/recipe.cpp", make, make + f"""
            extern thread_local bool inverts_list;
            inverts_list = {is_new("media", "cut.settings_of(flow, show).protocol")};"""],
        # A live take lands on an even frame.
        ["agreement/schedule/actions.cpp", land, land + f"""
            if ({is_new("rule", "state.adoption.protocol")} && !take.is_booking() && from % 2 != 0 && from < last) ++from;"""],
        # An approval has a field more, from the first.
        ["base/show/changes/version.cpp", sign, sign + "file.approval.unknown.bytes = {0xa0, 0x06, 42};"],
    ]


def check_record(out: Path) -> None:
    """The judge has found no frame lost and no cut moved. This shows that the programs did differ."""
    report = json.loads((out / "report.json").read_text())
    # The desk's restarts are excused for their switches alone. But the judge gives them a stall's repeats too.
    excuses = [report["start_ns"] + 1e9 * each["at_s"] for each in tomllib.loads(DRILL.read_text())["event"] if "excuses" in each]
    has_stalled = any(begin < at + 3e9 and end > at - 1e9 for at in excuses for begin, end in report["stalls"])
    assert report["excused_repeats"] == 0 or has_stalled, "frames were lost as the desk restarted"
    said = (out / "upgrade.log").read_text()
    assert "london/r3 has yet to be restarted" in said and "The show now uses protocol 2." in said, said
    for change, nodes in ("messages", (*ROUTERS, "london-desk")), ("media", ROUTERS):
        for node in nodes:
            assert f"{SAYS} {change}" in (out / f"{node}.log").read_text(), f"{node} never changed its {change}"

    switches = [json.loads(line) for line in (out / "switches.jsonl").read_text().splitlines()]
    takes = [((each["pressed_ns"] - report["start_ns"]) / 1e9, each["frame"] % 2)
             for each in switches if each["result"] == "ack" and each["exact"] is None]
    assert {odd for at, odd in takes if 72 < at < 78} == {0, 1}, "the new rule came before the upgrade was finished"
    assert {odd for at, odd in takes if at > 85} == {0}, "the new rule did not come"


def check_refusal(program: Path, out: Path) -> None:
    for role, node in ("router", "london/r1"), ("venue", "v1/g1"), ("receiver", "london/receiver"), ("desk", "london/desk"):
        run = subprocess.run([program, role, out / "cluster/show.toml", node], capture_output=True, text=True, timeout=60)
        assert run.returncode == 2 and "is too old: the show uses protocol 2" in run.stderr, f"{node}: {run.stderr}"


def main(build: Path, careless: str = "") -> None:
    with tempfile.TemporaryDirectory() as folder:
        this, later = build / "framelock", Path(folder, "framelock")
        link(build, edit({}, edits(careless)), *compiler(build, SOURCE / "cli"), this, later)
        out = build / "next-release"
        subprocess.run([this, "drill", DRILL, "--next-release", later, "--out", out], check=True)
        check_record(out)
        check_refusal(this, out)


if __name__ == "__main__":
    main(Path(sys.argv[1]).resolve(), *sys.argv[2:])
