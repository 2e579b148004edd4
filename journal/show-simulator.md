# Simulating the whole show

## The problem

The schedule, the clock and the media each had a simulation of their own. The faults that reach the air are often in
the joins: a request made too late for a frame that was promised, or a desk that contradicts a router. Drills cover the
joins, but take real seconds and do not repeat.

## The choice

The simulator has no scenario language and no checker. A seed writes an ordinary drill file, the production nodes play
it, and the drill's judge reads their record. Faults that may cost time are written as excuses with a recovery time, so
there is no lenient mode, and a storm is also held to recovering. One failure was then run on real processes from the
same file, and failed on the same take by 2,052 ms against 2,047.

The price is speed: about 0.13 s of a core for a `single` run, and 0.3 s for the others. The profile is flat (no function
over 4%; encryption is 6% in all), so stubbing the cipher or the links would have gained little and tested less.

## Does it have teeth?

The first 900 runs all passed, which proved nothing. So the code was broken on purpose, one line at a time.

| break | kind | runs of 200 that failed |
| --- | --- | --- |
| answer before the second disk | `power-cut` | 1, then 95 |
| a cold start does not make old commands unknown | `power-cut` | 0, then 19 |
| answers are forgotten, and retries carried out | `single` | 147 |
| every camera counts as warm | `single` | 76 |
| air frames that are not sealed | `single` | 40 |
| an overtaken take is obeyed | `storm` | 21 |
| ask for a cold camera only once it is sealed | `far-hubs` | 3 |

The first two showed that the power cuts were too kind: disks were quick, and no retry came after the restart. The
second figures are with slow disks before the cut, and retries up to 5 s later.

## What it found

| how often | fault |
| --- | --- |
| 2 in 5,000 | A large rise of the lead made many ticks look overdue at once, and sealing stalled. |
| 1 in 1,500 | A venue that restarted in a jitter burst locked 13 ms wrong. |
| 1 in 2,000 | A clock's first reading, taken across a delay step, was never unlearnt, and it ran away at 2,000 ppm. |
| 3 in 1,500 | A desk refused the retry of an acknowledged take, after its output was removed. |
| 3 in 5,000 | A router's worker with no other camera slept through the first frame of a cut. The other replica hid it. |
| 7 in 5,000 | A short outage passed for congestion, and carried cameras were shed for seconds. |
| 9 in 5,000 | A receiver recorded a late copy of an output that it no longer had. |
| 3 in 1,000 | The judge timed an unrecorded copy by the wrong kill. |
| 4 in 60,000 | The judge blamed a salvo for a picture that another unanswered take explained. |

The worker's sleep appeared only once the random shows drew more than one worker.

At first a storm's delay steps went both ways, because venues that locked during a one-way step of 35.8 and 180.5 ms were
out by 18 and 91, and stayed so. The clock now rides out a step of that length ([clock.md](clock.md)), and storms draw both kinds.

Press to cut was left out for a while (c13b0da), since a take that follows its operator's salvo waits out the queue on the
salvo's other output. That also left exact takes unchecked, as the same limit says which are timely. The judge now
follows that queue, and the limit is back.

Five runs in 253,000 of `single` lost up to 11 frames when the link between two hubs grew some 200 ms longer. The lead rose
twice, a little and then a lot, and the second rise inherited what was left of the first one's grace. Routers then gave up on slots
that had only just closed, and the vote had to cross the slow link. Each rise now starts the grace afresh.

The rarer faults that a million runs found are in [one-in-a-million.md](one-in-a-million.md).

## Two days

`framelock simulate drills/two-days.toml` at 71bba49: 48 hours, 2,880 faults, 169,167 acknowledged switches and no
repeat. The heap stayed between 194.5 and 199.3 MB with no trend. Most of that is the script of 48 hours, which is made
before the start. The first such run failed its last check, and showed that the as-run log does not outlive all three
disks ([answers.md](answers.md)).

## What the random drills draw, at 4.0.0

Name a **kind** in place of a file, and each seed makes a drill of that kind. It draws a small show:
one hub or three, one or two venues, one to three outputs of one or two layers, any rate, either
protection, frames of one to a dozen packets, and host clocks up to a minute and 200 ppm out. Two venues in five have
twin gateways. In such a show, a third of the single faults kill, pause or isolate one twin, which must cost nothing.
Two shows in five have [sound](../docs/sound.md#test-tones) on every camera and output.

| kind | faults | what must hold |
| --- | --- | --- |
| `single` | One at a time: a router killed (disk kept, empty, old or corrupt), paused, isolated or moved; a twin gateway or receiver killed, paused or isolated; a slow or full disk; any fault of one path, or of the whole link between two hubs; a clock step; a camera, output or delay changed on air; a venue in trouble. | No repeat, except of that venue's cameras. |
| `far-hubs` | Hubs 80 ms apart at a 200 ms delay. A router or a hub is killed, paused or isolated amid a burst. | No repeat. |
| `power-cut` | Every node is killed amid a burst, half the time with slow disks. | Pictures within 4 s of the restart. |
| `storm` | Two to seven faults on top of each other, including several routers or hubs at once, twins, and dead desks and receivers. One disk at most is lost. | No repeat from 4 s after the last. |

The kinds below draw from wider shows. Hubs are 1 to 80 ms apart whatever the distance to the venues, any hub may be the
home, one show in five has a second production with a longer delay, and one in a hundred has real frames, at 20 to 300 Mbit/s.
A **gray** fault is one that leaves its victim half working: a hub's links are up to 1 s slower, jittery, lossy or cut, one
way or both, steadily or in fits, or a router is paused or isolated again and again.

| kind | faults | what must hold |
| --- | --- | --- |
| `gray` | One gray fault, for up to 8 s. | No repeat, except at a receiver in the gray hub. If no operator is there, cuts stay within what a dead router allows. |
| `cold-takes` | Up to 24 cameras a venue, and a gray fault, a `single` one or a hub cut off amid bursts of takes. | As for that fault. |
| `shared-cameras` | Two productions show the same cameras. A venue's delay or jitter grows by what fits in only the longer delay. | No repeat on that production. |
| `gray-storm` | A storm in which half the faults are gray. | As in a storm. |
| `leases` | Warm takes in one hub, while its routers and receivers stop, restart and lose the time. | As in a storm. |
| `dead-sources` | Cameras and venues die under outputs with [fallbacks](../docs/fallback.md), and now and then a router too. Half the productions of the other kinds have fallbacks as well. | Only the dead sources cost pictures. |
| `cascades` | One or two productions [take another's output](../docs/cascade.md), in one hub or across hubs, and some shows have a venue in a hub. Even seeds have the faults of `single`, and odd ones a storm. | As for those. |
| `slices` | Large frames come over a period, with a delay so short that they leave in [slices](../docs/internals/media.md#slices). Even seeds have the faults of `single`, and odd ones a storm. | As for those. |

The last three kinds draw small shows, all with sound. A **sick** machine is a gateway, router, receiver or desk whose
own network, LAN included, loses, delays, reorders, duplicates or corrupts packets, or is too slow, or is cut. That hits
what it sends, what it gets or both, steadily or in fits.

| kind | faults | what must hold |
| --- | --- | --- |
| `sick-machines` | One sick machine, for up to 8 s. | No repeat if it is a router or a twin. A lone gateway or receiver may lose its own pictures. A desk excuses the productions, since its answers are late. |
| `sick-storm` | A storm in which three faults in five are sick machines. | As in a storm. |
| `overload` | For up to 2 s, the port or the workers of one receiver or router can take from a third to three times one copy of the outputs. | No repeat if it is a router or a twin. A lone receiver plays every frame that is captured after the end, and is due over 200 ms after it. |

In all of them there must be no wrong, late or mixed frame, and no acknowledged switch may be lost or moved. Beyond the
drill's checks, three takes in ten are sent again through a random desk up to 5 s later and must get the same answer, and
at the end every view must be live and the as-run log must match the answers.
