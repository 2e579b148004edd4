"""The first of twin receivers is lost for good, and a file takes it out. The second goes on alone, with no restart and on
the bundle that it has. With --control it is the second that is lost.
"""
import socket
import time

from upkeep_rig import CONTROL, HOST, ROLES, RTP, Plant, at, expect, finish, give_up, show_text, slot, wait_for

LOST, KEPT, LEG = ("h/receiver2", "h/receiver", RTP) if CONTROL else ("h/receiver", "h/receiver2", RTP + 2)


def text(rtp, receiver=""):
    return show_text(top='stills = ["bars"]', receiver=receiver,
                     production=f'[[production.output]]\nname = "air"\nformat = "jpeg 128x72"\nrtp = {{ {rtp} }}',
                     venue=f'[[venue.camera]]\nname = "main"\nrtp = "{at(RTP + 4)}"\nformat = "jpeg 128x72"')


def sends():
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as monitor:
        monitor.bind((HOST, LEG))
        monitor.settimeout(10)
        try:
            return all(monitor.recv(2048) for _ in range(100))
        except TimeoutError:
            return False


def pictures():
    nodes = plant.api("/v1/status?metric=output_frames_total")[1]["nodes"]
    return sum(each["value"] for node in nodes if node["name"] == KEPT
               for each in node.get("metrics") or [] if each["labels"]["kind"] == "picture")


with Plant({**ROLES, "h/receiver2": "receiver"}) as plant:
    plant.found(text(f'to = "{at(RTP)}", twin.to = "{at(RTP + 2)}"', f'[[hub.receiver]]\naddress = "{slot(6)}"\ntwin_of = "receiver"'))
    plant.take("p/air", "still/bars")
    if not sends():
        give_up("the pair sends nothing")
    time.sleep(3)
    hear_each_other = wait_for(lambda: "twin_silent" not in str(plant.alarms()), 10)
    expect("the twins hear each other", hear_each_other, hear_each_other)
    plant.lose(LOST)
    alone = text(f'to = "{at(LEG)}"')
    plant.write("eng", "show.toml", alone if CONTROL else alone.replace(f'"{slot(4)}"', f'"{slot(6)}"\nname = "receiver2"'))
    done = plant.run("eng", "apply", "show.toml")
    expect("the file is applied", done.text, done.status == 0)
    # A twin could prove no still with one replica down.
    plant.stop("h/r1")
    time.sleep(1)
    before = pictures()
    goes_on = sends() and wait_for(lambda: pictures() > before + 50, 10)
    starts = plant.log(KEPT).count("has started")
    expect(f"{KEPT} sends alone, with no restart", (goes_on, starts), goes_on and starts == 1)
    finish()
