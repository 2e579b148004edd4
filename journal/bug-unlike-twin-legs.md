# Twin receivers can send unlike legs

**[Mended](wrong-answers.md#two-encoders-under-one-ssrc)** while either twin hears the other. The case `unlike_twin_legs` showed it. The half about settings is [mended](settings-by-frame.md).

**Cause.** [The proof](twin-receivers-proof.md) assumes that a camera's frame is the same at both replicas, and that both twins have the same settings.

**Tried.** Replicas marked every frame as one that may differ, so that a twin needed the other's note or both replicas' word to play it. Each figure is one run.

| | as it is | every frame marked |
| --- | --- | --- |
| packets that differ between the legs, in that case | 5 | 0 |
| pictures in 2 s, with one replica and one twin killed | 100 | 0 |
| `Slack.CarriesTwinsThroughAStopOfTheLanAtACutInSound` | passes | 93 repeats |

A dark output is worse, so it was not kept. A twin that hears one replica alone cannot tell whether the other replica and twin are dead, or play another version. So no rule
has both likeness and pictures there. Twins that do hear each other now compare each frame.
