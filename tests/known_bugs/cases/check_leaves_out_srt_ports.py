"""The "ports to open" lack those at which an SRT camera and a hand-off listen, so a firewall made from them shuts both out.

With --control both call out, and need no port.
"""
from upkeep_rig import CONTROL, Plant, RTP, at, expect, finish, show_text

urls = [f"srt://203.0.113.7:{port}" if CONTROL else f"srt://0.0.0.0:{port}?mode=listener" for port in (9000, 9002)]
with Plant() as plant:
    plant.write("eng", "show.toml", show_text(
        venue=f'[[venue.camera]]\nname = "main"\nformat = "jpeg 640x360"\nrtp = "{at(RTP)}"\nlate_ms = 300\nsrt = {{ url = "{urls[0]}" }}',
        production=f'[[production.output]]\nname = "program"\nformat = "jpeg 640x360"\nhand_off = {{ name = "taker", url = "{urls[1]}", port = {RTP + 4} }}'))
    text = plant.run("eng", "check", "show.toml", must=True).out
    lacking = [port for port in (() if CONTROL else (9000, 9002)) if f":{port}" not in text]
    expect("every port that needs opening is listed", f"it lacks {lacking}", not lacking)
    finish()
