"""Free cameras run 300 ppm slow. Each twin gateway in turn has none of their pictures for 5 s, but all their cues.
The cameras' phases differ, so that some slip just after the second twin's pictures are back.

No cue should air twice. --control takes no pictures away.
"""
from media_rig import CONTROL, Monitors, Show, conclude, give_up, tai
from player_rig import TWINS, Player, airings, cue, picture, show_keys

FRAMES = 1200
PHASES = [0.307 + 0.002 * step for step in range(-5, 5)]  # In periods.
WITHOUT_PICTURES = {TWINS[0]: range(300, 550), TWINS[1]: range(800, 1050)}
monitors = Monitors()
keys = show_keys(len(PHASES), monitors)
with Player() as player, monitors, Show(keys) as show:
    show.start()
    start, sendings = int(tai()) + 6, []
    for camera, phase in enumerate(PHASES):
        for index in range(FRAMES):
            due = start + (phase + index * 1.0003) / 50 + 0.003
            for gateway in TWINS:
                sendings.append((due + 0.002, gateway, *cue(camera, index)))
                if CONTROL or index not in WITHOUT_PICTURES[gateway]:
                    sendings.append((due, gateway, *picture(camera, index)))
    stall = player.play(sendings)
    aired = [airings(monitors, camera) for camera in range(len(PHASES))]
    if min(map(len, aired)) < FRAMES / 2:
        give_up("the cues did not reach the monitors")
    twice = [[index for index, times in each.items() if times > 1 and index >= 150] for each in aired]
    conclude(not any(twice), f"each camera's cues that aired twice: {twice}; the longest stall was {stall:.3f} s")
