"""A level is cut from one shuffle of two microphones to another, while ffmpeg records its RTP."""
import time
from pathlib import Path

from faults import enter_own_network, kill_a_router_and_cut_a_path, not_played
from rig import CAMERA, at, expect, finish
from sound_rig import FADE, FRAME, SOUND_OUT, Leg, Microphone, noise, sound_keys
from twins_rig import HUB, Nodes, hub_keys, venue_keys, whole_text

VOICE = CAMERA + 4
TEXT = whole_text(
    [venue_keys(1, sound=[sound_keys(name="mix"), sound_keys("L16/48000/1", name="voice", rtp=at(VOICE))])], [hub_keys()],
    [{"name": "out", "sound": {"format": "L24/48000/3", "follow": "venue", "channels": [2, "v/voice:1", "v/voice:1"],
                               "rtp": {"to": at(SOUND_OUT), "sdp": "out.sdp"}}}],
    delay_ms=400, shuffle={"name": "clean", "channels": [2, 1, "silence"]})


def frame_from(first: int, is_clean: bool) -> bytes:
    mix, voice = noise()(first, FRAME), noise(2)(first, FRAME)
    return b"".join(mix[6 * n + 3:6 * n + 6]
                    + (mix[6 * n:6 * n + 3] + bytes(3) if is_clean else (voice[2 * n:2 * n + 2] + b"\0") * 2)
                    for n in range(FRAME))


def first_channel(samples: bytes) -> list[bytes]:
    return [samples[start:start + 3] for start in range(0, len(samples), 9)]


def sound_in_time(show: Nodes) -> bytes:
    """Each packet's samples at its timestamp. The raw file closes the gap where a frame was left out."""
    heard = bytearray()
    with Path(show.folder, "sound").open("rb") as samples:
        for line in show.read("packets").splitlines():
            if not line.startswith("#"):
                _, _, first_sample, _, size, *_ = line.split(",")
                heard += bytes(9 * int(first_sample) - len(heard)) + samples.read(int(size))
    return bytes(heard)


def main(show: Nodes) -> None:
    show.bring_up("v", *HUB)
    time.sleep(2)
    lacked = not_played(show)
    ffmpeg = show.spawn("ffmpeg -v error -protocol_whitelist file,udp,rtp -buffer_size 4000000 -i out.sdp -t 6 "
                        "-c copy -f s24be sound -t 6 -c copy -f framecrc packets".split(), "far.log")
    time.sleep(2)
    kill_a_router_and_cut_a_path(show)
    time.sleep(1)
    answer = show.api("/v1/takes", {"sound": {"p/out": ["p/clean"]}})
    expect("the take is made", answer, answer.get("result") == "ack")
    expect("ffmpeg gets its six seconds", show.read("far.log"), ffmpeg.wait(20) == 0)

    # The span that is judged begins before the faults.
    heard, size, cut = sound_in_time(show), 9 * FRAME, answer["frame"]
    frames = {frame: frame_from(frame * FRAME, frame >= cut) for frame in range(cut - 75, cut + 100)}
    starts = [heard.find(samples) - (frame - cut) * size for frame, samples in frames.items()]
    start = max(set(starts), key=lambda at_cut: sum(heard.startswith(samples, at_cut + (frame - cut) * size)
                                                    for frame, samples in frames.items()))
    played = {frame: heard[start + (frame - cut) * size:][:size] for frame in frames}
    wrong = [frame - cut for frame in frames if frame != cut and played[frame] != frames[frame]]
    excused = not_played(show) - lacked
    expect(f"each frame is its shuffle bit for bit, but for the {excused:g} that the receiver lacked", wrong,
           len(wrong) <= 2 * excused)
    expect("the named frame fades, but not in the channel that stays", "",
           (played[cut] != frames[cut] and played[cut][9 * FADE:] == frames[cut][9 * FADE:]
            and first_channel(played[cut]) == first_channel(frames[cut])) or (excused and {-1, 1} & set(wrong)))


enter_own_network()
with Nodes(TEXT) as nodes, Microphone(), Microphone(noise(2), legs=[Leg(VOICE)]):
    main(nodes)
finish()
