"""The desk's chain has an intermediate that has expired. No client can connect, and there is no alarm.

With --control the intermediate is valid.
"""
import time

from site_rig import served_certificate, sh
from upkeep_rig import CONTROL, Plant, RTP, at, expect, finish, give_up, http_json, show_text, wait_for

with Plant() as plant:
    plant.prepare(show_text(desk=f'certificate = "desk.crt"\nprivate_key = "desk.key"\nmetrics = "{at(RTP)}"'))
    sh("sh", "-ec", f"""key="-newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes"
        openssl req -x509 $key -keyout root.key -out root.crt -days 3650 -subj /CN=root
        issue() {{ openssl req $key -keyout $1.key -subj /CN=$1 -addext $4 |
                   openssl x509 -req -copy_extensions copy -CA $2.crt -CAkey $2.key -days $3 -out $1.crt; }}
        issue middle root {365 if CONTROL else 0} basicConstraints=critical,CA:true
        issue desk middle 365 subjectAltName=IP:127.0.0.1
        cat middle.crt >> desk.crt""", cwd=plant.path("h/desk"))
    plant.start()
    if not wait_for(served_certificate, 15):
        give_up("the desk does not serve")
    time.sleep(7)
    done = plant.run("eng", "apply", "--new", "show.toml", "--ca-file", plant.path("h/desk", "root.crt"))
    told = [line for line in http_json(RTP, "/metrics")[1].splitlines() if "certificate" in line and line[0] != "#"]
    expect("clients connect, or `certificate_expiry` stands", f"{done.text.splitlines()[-1]}; {told}",
           done.status == 0 or "certificate_expiry" in str(told))
    finish()
