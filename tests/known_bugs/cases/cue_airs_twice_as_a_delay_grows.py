"""The way from two free cameras to both twin gateways grows by 150 ms, over 1.5 s and over 4 s, and stays so.

No cue should air twice. --control has a lone gateway.
"""
from media_rig import CONTROL, Monitors, Show, conclude, give_up, tai
from player_rig import TWINS, Player, airings, cue, picture, show_keys

FRAMES, GROWS_FROM, GROWS_FOR = 600, 200, [75, 200]
monitors = Monitors()
keys = show_keys(len(GROWS_FOR), monitors, twins=not CONTROL)
with Player() as player, monitors, Show(keys) as show:
    show.start()
    start, sendings = int(tai()) + 6, []
    for camera, frames in enumerate(GROWS_FOR):
        for index in range(FRAMES):
            due = start + index / 50 + 0.003 + 0.15 * min(1, max(0, index - GROWS_FROM) / frames)
            for gateway in ["v"] if CONTROL else TWINS:
                sendings += [(due, gateway, *picture(camera, index)), (due + 0.002, gateway, *cue(camera, index))]
    stall = player.play(sendings)
    aired = [airings(monitors, camera) for camera in range(len(GROWS_FOR))]
    if min(map(len, aired)) < FRAMES / 2:
        give_up("the cues did not reach the monitors")
    twice = [[index for index, times in each.items() if times > 1 and index >= GROWS_FROM] for each in aired]
    conclude(not any(twice), f"each camera's cues that aired twice: {twice}; the longest stall was {stall:.3f} s")
