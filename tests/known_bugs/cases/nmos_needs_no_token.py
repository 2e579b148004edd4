"""Whoever can send from an address in `accept` re-points a camera's input by NMOS, with no token.

With --control the address is not listed.
"""
from upkeep_rig import CONTROL, NMOS_IN, RTP, Plant, at, expect, finish, http_json, show_text

INPUTS = "/x-nmos/connection/v1.1/single/receivers/"
with Plant() as plant:
    plant.found(show_text(venue=f'nmos = {{ listen = "{at(NMOS_IN)}", accept = ["127.0.0.{2 if CONTROL else 1}"] }}\n'
                                f'[[venue.camera]]\nname = "main"\nrtp = "{at(RTP)}"\nformat = "jpeg 128x72"'))
    patch = {"transport_params": [{"destination_port": RTP + 2}], "activation": {"mode": "activate_immediate"}}
    status = http_json(NMOS_IN, INPUTS + http_json(NMOS_IN, INPUTS)[1][0] + "staged", patch, method="PATCH")[0]
    expect("the request is refused", status, status in (401, 403))
    finish()
