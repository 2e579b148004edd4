"""The promises of docs/sound.md."""

import itertools
from collections import defaultdict
from collections.abc import Iterator

from commands import Cameras, Track, commands_of, logged_cuts
from frame_checks import Gap, Moment, follow, gaps_in, is_late, unexcused
from record import PERIOD_S, SILENCE, Record, Sound, parent
from show import CASCADES, DOWNSTREAM, FOLLOWS, twin_of

Carried = dict[tuple[str, int], set[Cameras]]
LATEST_PACKET_S = 0.017
CLOCK_ERROR_S = 0.002


def _where(sound: Sound) -> str:
    return f"level {sound.level + 1} of {sound.output} at {sound.receiver}, frame {sound.number}"


def _carried(cameras: Cameras, settings: Cameras) -> Cameras:
    def followed(level: int) -> str:
        if cameras[0] in CASCADES:
            return f"{cameras[0]}/sound{level + 1}"
        return f"{cameras[0]}/sound" if FOLLOWS[level] == "picture" else f"{parent(cameras[0])}/mix"

    return tuple(followed(level) if setting == "follow" else setting for level, setting in enumerate(settings))


def due(record: Record) -> Carried:
    """For each frame of each output, what its levels may carry, by the answers and the picture that was shown."""
    commands = commands_of(record)
    tracks = {output: Track(record, commands, output, "sound", ["follow"] * len(FOLLOWS))
              for output in record.with_sound}
    carried = {}
    for output, number, allowed, shown in follow(record):
        if output in tracks:
            # Downstream, two sources may have the same picture.
            pictures = output != DOWNSTREAM and allowed.intersection(shown.values()) or allowed
            carried[output, number] = {_carried(*pair)
                                       for pair in itertools.product(pictures, tracks[output].advance(number))}
    return carried


def _microphones(carried: Carried, source: str, number: int) -> set[str]:
    output, _, level = source.partition("/sound")
    if output not in CASCADES:
        return {source}
    return {levels[int(level) - 1] for levels in carried[output, number]}


def exact_sound(record: Record) -> Iterator[str]:
    """Each level is silent, or has the samples of the picture's instant from the sound that the takes put there."""
    carried = due(record)
    for sound in record.sounds:
        if sound.source != SILENCE and (allowed := carried.get((sound.output, sound.number))):
            if not sound.source:
                yield f"{_where(sound)} is damaged"
            elif sound.captured != sound.number:
                yield f"{_where(sound)} has the samples of frame {sound.captured}"
            elif sound.source not in (sources := {source for levels in allowed for source in _microphones(
                    carried, levels[sound.level], sound.number)}):
                yield f"{_where(sound)} is {sound.source}, where the answers allow {sources}"


def fades(record: Record) -> Iterator[str]:
    """A frame begins with a fade if its sound is not that of the frame before, and otherwise is exact throughout."""
    played = {(sound.receiver, sound.output, sound.level, sound.number): sound.source for sound in record.sounds}
    logged = logged_cuts(record)
    for sound in record.sounds:
        before = played.get((sound.receiver, sound.output, sound.level, sound.number - 1))
        if before == sound.source and sound.output == DOWNSTREAM and (DOWNSTREAM, sound.number) in logged:
            continue  # The cut may be between two ways to one microphone.
        if before and sound.source and sound.faded != (before != sound.source):
            yield f"{_where(sound)} is {sound.source} after {before}, with {'a' if sound.faded else 'no'} fade"


def twin_sound(record: Record) -> Iterator[str]:
    """The legs of a pair carry the same packets of sound, fades and silence included."""
    digests: dict[tuple[str, int, int], int] = {}
    for sound in record.sounds:
        if twin_of(sound.receiver) and digests.setdefault((sound.output, sound.level, sound.number),
                                                          sound.digest) != sound.digest:
            yield f"{_where(sound)} differs from its twin's"


def sound_in_time(record: Record) -> Iterator[str]:
    """Sound leaves as long after its capture as the picture does after its own, and no packet is over 17 ms late."""
    for sound in record.sounds:
        late_s = sound.at - (sound.number + 1) * PERIOD_S - record.playout_s[sound.output][sound.receiver]
        if is_late(record, sound.at, late_s):
            yield f"{_where(sound)} was played out {late_s * 1000:+.1f} ms from its time"
        worst_s = sound.lag_s - record.playout_s[sound.output][sound.receiver]
        if (over_s := worst_s - LATEST_PACKET_S - CLOCK_ERROR_S) > 0 \
                and over_s > record.stalled_s(sound.at - PERIOD_S - worst_s, sound.at):
            yield f"a packet of {_where(sound)} was {worst_s * 1000:.1f} ms late"


def log_matches_sound(record: Record) -> Iterator[str]:
    """The as-run log has what each level carried from each cut on."""
    logged, carried = logged_cuts(record), due(record)
    for sound in record.sounds:
        place = sound.output, sound.number
        if sound.source not in ("", SILENCE) and place in carried and (cut := logged.get(place)) \
                and sound.source not in _microphones(carried, cut["heard"][sound.level] or "", sound.number):
            yield f"the log has {cut}, but {_where(sound)} is {sound.source}"


def silences(record: Record) -> Iterator[Gap]:
    """A twin may leave a frame of sound to the other, so either leg will do."""
    carried = due(record)
    for level in range(len(FOLLOWS)):
        sounds = [sound for sound in record.sounds if sound.level == level]
        heard: dict[tuple[str, int], dict[str, Cameras]] = defaultdict(dict)
        for sound in (sound for sound in sounds if sound.source != SILENCE):
            for receiver in filter(None, (sound.receiver, twin_of(sound.receiver))):
                heard[sound.output, sound.number][receiver] = (sound.source,)
        moments: Iterator[Moment] = (
            (*place, {(levels[level].partition("/sound")[0],) for levels in allowed}, heard[place])
            for place, allowed in carried.items())
        yield from gaps_in(record, moments, {(sound.receiver, sound.output, sound.number) for sound in sounds},
                           2 * PERIOD_S)


def no_missing_sound(record: Record) -> Iterator[str]:
    """A level is silent only where the docs would allow a picture from the same source to repeat."""
    return unexcused(record, silences(record), "silent")
