#!/usr/bin/env python3
"""The match test: a show with twins, on separate machines, under a fault every 30 s.

MATCH_LAYOUT is `kestrel`, the default, or `world-saturday`. docs/internals/benchmarks.md has the method.
"""

import argparse
import json
import signal
import subprocess
import sys
from pathlib import Path

import plants
from causes import causes
from judge import Run
from machine import Machine
from plan import EVERY_S, MACHINE_FAULTS, PATH_FAULTS, Plan, draw_faults
from shape import ONE_WAY_MS, ROLES, parent, region_of
from show_file import show_file


def list_needs(_: argparse.Namespace) -> None:
    machines = {name: {"role": role, "region": region_of(parent(name))} for name, role in ROLES.items()}
    print(json.dumps({"machines": machines, "one_way_ms": [[*pair, ms] for pair, ms in ONE_WAY_MS.items()]}, indent=1))


def make_plan(options: argparse.Namespace) -> None:
    addresses = json.loads(options.addresses.read_text())
    if missing := ROLES.keys() - addresses.keys():
        sys.exit(f"{options.addresses} has no address for {', '.join(sorted(missing))}")
    kinds = [kind for kind in PATH_FAULTS + MACHINE_FAULTS if kind != "clock_step" or options.time_server]
    plan = Plan(options.seed, options.duration_s, addresses, options.time_server,
                draw_faults(options.seed, options.duration_s, options.every_s, kinds), options.slack_ms)
    if options.plants:
        plan.duration_s, plan.faults = plants.DURATION_S, [fault for fault, _ in plants.PLANTS]
    options.plan.mkdir(parents=True)
    plan.save(options.plan)
    (options.plan / "show.toml").write_text(show_file(addresses, options.slack_ms))
    program = options.framelock.resolve()
    subprocess.run([program, "secrets", "show.toml"], cwd=options.plan, check=True, stdout=subprocess.DEVNULL)
    for name in ("operators", "engineer"):
        rights = ["--supervisor"] if name == "engineer" else []
        token = subprocess.check_output([program, "token", "add", name, "--production", "*", *rights],
                                        cwd=options.plan, text=True)
        (options.plan / f"{name}.token").write_text(token.strip())


def run_machine(options: argparse.Namespace) -> None:
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("stopped"))
    for folder in (options.scratch, options.records):
        folder.mkdir(parents=True, exist_ok=True)
    Machine(options.machine, options.plan, options.start, options.framelock.resolve(), options.scratch.resolve(),
            options.records).run()


def judge_run(options: argparse.Namespace) -> None:
    run = Run(Plan.load(options.plan), options.records)
    for moment in run.moments():
        print(*run.trace(moment), sep="\n")
    complaints = [*run.complaints(), *(plants.missed_plants(run) if options.plants else [])]
    failed = bool(complaints or not options.plants and run.counts()[0])
    print(*causes(run), *run.summary(), *complaints, "FAILED" if failed else "PASSED", sep="\n")
    sys.exit(failed)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True)
    commands.add_parser("needs", help="list the machines, and the delays between them").set_defaults(do=list_needs)
    plan = commands.add_parser("plan", help="write the folder that every machine gets")
    run = commands.add_parser("run", help="be one machine; it needs root, and takes over the machine's clock")
    judge = commands.add_parser("judge", help="judge the gathered records, also of a run that is still going on")
    for command, do in ((plan, make_plan), (run, run_machine), (judge, judge_run)):
        command.add_argument("plan", type=Path, help="the plan's folder")
        command.set_defaults(do=do)
    for command in (plan, run):
        command.add_argument("--framelock", type=Path, required=True, help="the program")
    for command in (plan, judge):
        command.add_argument("--plants", action="store_true", help="prove the test with planted faults")
    for command in (run, judge):
        command.add_argument("--records", type=Path, required=True, help="the records' folder")
    plan.add_argument("--addresses", type=Path, required=True, help="a JSON object with each machine's IPv4 address")
    plan.add_argument("--time-server", help="an NTP server near every machine; leave it out if they share one clock")
    plan.add_argument("--seed", type=int, default=1)
    plan.add_argument("--duration-s", type=float, default=3600)
    plan.add_argument("--every-s", type=float, default=EVERY_S, help="from one fault to the next")
    plan.add_argument("--slack-ms", type=int, help="for every production; by default the show file leaves it out")
    run.add_argument("machine", choices=ROLES, metavar="machine", help="as `needs` names it")
    run.add_argument("--start", type=float, required=True, help="the Unix time of the first frame, 60 s or more ahead")
    run.add_argument("--scratch", type=Path, required=True, help="a folder for the node's disk")
    options = parser.parse_args()
    options.do(options)


if __name__ == "__main__":
    main()
