"""What the shows of this folder are put through, and what they then say."""
import subprocess
import sys
from typing import Any

from connectors_rig import own_network
from rig import BASE, expect, wait_for
from twins_rig import Nodes


def enter_own_network() -> None:
    if subprocess.run(["unshare", "-rn", "true"]).returncode:
        print("Skipped, since this user may not make a network namespace.")
        sys.exit(77)
    own_network("10.9.0.1")


def kill_a_router_and_cut_a_path(show: Nodes) -> None:
    """The path is the venue's first. Each of a node's paths has two ports, after the two of its own network."""
    show.end("h/r1")
    rules = [f"add pref 10 ipproto udp {end} {BASE + 2}-{BASE + 3} blackhole" for end in ("sport", "dport")]
    for rule in ["add pref 100 lookup local", "del pref 0", *rules]:
        subprocess.run(["ip", "rule", *rule.split()], check=True)


def alarms_of(show: Nodes, subject: str = "") -> dict[str, str]:
    return {alarm["kind"]: alarm["text"] for alarm in show.all_alarms() if alarm["subject"].startswith(subject)}


def expect_alarm(show: Nodes, subject: str, kind: str, words: str) -> None:
    is_raised = wait_for(lambda: words in alarms_of(show, subject).get(kind, ""), 10)
    expect(f"{kind} says {words!r}", alarms_of(show, subject), is_raised)


def metrics(show: Nodes, *names: str) -> list[dict[str, Any]]:
    """The receiver's."""
    return [each for node in show.api("/v1/status")["nodes"] for each in node["metrics"]
            if node["role"] == "receiver" and each["name"] in names]


def not_played(show: Nodes) -> float:
    """The pictures and frames of sound that the receiver itself has lacked, as it may on a busy machine."""
    counts = metrics(show, "output_frames_total", "output_level_frames_total", "rtp_out_late_frames_total")
    return float(sum(each["value"] for each in counts if each["labels"].get("kind") not in ("picture", "played")))
