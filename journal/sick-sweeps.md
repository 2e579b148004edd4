# Sweeps with sick machines

## Why
The new rules for twins, the stricter judge, faults at one machine, free cameras and held sounds had each been tested alone. These sweeps were
their first long run together. Each mend was swept again on fresh seeds, so the rows are of different builds.

| build | seeds from | `sick-machines` | `sick-storm` | the other ten kinds |
| --- | --- | --- | --- | --- |
| `5a7fcde` | 1,040,001 | 53 of 3,000 failed | 1 of 3,000 | 1 of 3,000 |
| with check 7 corrected | 1,043,001 | 1 of 1,500 | 0 of 1,000 | 4 of 2,000 |
| with the twins' repeats mended, and the held sound too but in `sick-storm` | 1,060,001 | 0 of 1,500 | 1 of 2,000 | 0 of 1,000 |
| with every mend of the product | 1,080,001 | 1 of 4,750 | 0 of 3,500 | 0 of 1,750 |

That is 20,250 shows with sick machines. The other kinds had from 300 to 1,550 each. `drills/sick-twins.toml` passed 200 seeds, and live.

## What was mended
A seed plays the same show in later builds, but not the same run, so these may no longer meet their faults.

| seeds | what happened | now |
| --- | --- | --- |
| `sick-storm` 1040296 | A twin receiver slept through the last two pictures. Once the other was fenced it repeated its own, so the viewer went back in time | A replica's word names the last picture that the fenced twin can have had. A fence alone permits only black |
| `gray-storm` 1040159, `storm` 1043255 | The same, once the other had restarted and said that it had no picture | That word counts only for a twin that missed nothing, or has no picture either |
| `sick-machines` 1041715, `dead-sources` 1043152 | A fallback held a dead sound, since the level had just had another camera's in a brief cut | The last frame that came must be of the sound that is held |
| `single` 1043271, 1043326 | One twin gateway's packets always came second. A router drops copies undecrypted, so it never learnt that key, and reported them lost. The gateway shed its carried cameras, which showed when the other died | A router authenticates a packet from a sender that it does not know yet, even a copy |
| 51 of the first 53 | The judge owed carried cameras to a hub whose only router had a sick link | That counts as an isolated router already did. A hub with one healthy router is still owed them all |
| `sick-storm` 1061744 | The judge took a held sound for a changed one, since another camera's had aired just before | It compares with the fallback's own sound |

The search of the twins' states could not have found the first two. It asks whether the legs are alike, and here only one leg was sending.

## What was left
Carried cameras that lost a few frames, and one cut that was 0.5 ms too slow. [failing-seeds](failing-seeds.md) says what became of them.
