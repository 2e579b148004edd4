"""Connections that have shown no token must not push out an operator's.

An operator's keep-alive connection is idle, and another of hers is waiting for the answer to a take, which two paused
routers hold up for half a second. A client with no token opens 2,100 connections, and sends nothing.
--control: it opens 1,500.
"""
import http.client
import json
import resource
import signal
import time

from clients_rig import API, CONTROL, HOST, ROUTERS, Show, give_up, verdict


def send_take(connection):
    connection.request("POST", "/v1/takes", json.dumps({"changes": {"p/out1": ["v/cam2"]}, "patience_ms": 5000}),
                       {"Authorization": "Bearer " + show.token})


def result(connection):
    try:
        return json.load(connection.getresponse())["result"]
    except (OSError, http.client.HTTPException) as error:
        return f"no answer ({type(error).__name__})"


if resource.getrlimit(resource.RLIMIT_NOFILE)[0] < 2300:
    give_up("it needs 2,300 descriptors")
with Show() as show:
    idle, waiting = http.client.HTTPConnection(HOST, API), http.client.HTTPConnection(HOST, API)
    idle.sock, waiting.sock = show.connect(), show.connect()
    send_take(idle)
    if result(idle) != "ack":
        give_up("the first take was not acknowledged")
    for router in ROUTERS[:2]:
        show.nodes[router].send_signal(signal.SIGSTOP)
    send_take(waiting)
    time.sleep(0.05)
    flood = [show.connect() for _ in range(1500 if CONTROL else 2100)]
    time.sleep(0.3)
    for router in ROUTERS[:2]:
        show.nodes[router].send_signal(signal.SIGCONT)
    results = [result(waiting)]
    try:
        send_take(idle)
        results.append(result(idle))
    except OSError as error:
        results.append(f"no answer ({type(error).__name__})")
    verdict(any(each.startswith("no answer") for each in results),
            f"the take that was waiting: {results[0]}; the next on the idle connection: {results[1]}")
