# The checker

## The problem

The promises are about single frames: this camera, on this frame, out by this time. A fault in one of them is invisible in
a rate or a counter, and a node that is wrong is also wrong about itself. So something outside the nodes has to look at
every frame, and it has to be trusted more than they are.

## What it takes whose word for

| fact | source | why not the obvious one |
| --- | --- | --- |
| which camera and instant a picture shows | the label and checksum inside the synthetic frame | a packet's header is the fabric's own claim |
| what should be on air | the answers that operators got | the as-run log is the schedule's own claim, and would agree with a schedule that lost a switch |
| whether a replica sent a picture | the receiver that got it | a router whose packets go nowhere still writes `sent` |
| when it left | the router's line, stamped with the judge's clock | arrival is 20 to 85 ms later from another hub, and the limit is 2 ms |
| bytes needed | switches, previews and frame sizes | counting what routers asked for would make any waste look needed |

The checks are pure functions of a show, its incidents and a record in memory. The drill, the rehearsal and the simulator
all call the same `judge`, and feed it the same text lines, so a check that is wrong is wrong everywhere and gets noticed.

## Switches with no answer

Such a switch "may show". The simple reading allows any picture whose cameras some unanswered switch once named. After a
power cut with 36 unanswered switches on 14 outputs, and popular cameras, that would allow the very fault that the drill
looks for: an output that has gone back to an earlier camera.

The checker follows each output instead. A picture may leave the acknowledged schedule only for an unanswered switch that
accepted a frame since the last picture. Each may do so once. It stays until the next switch, and goes back only across a
gap with no picture, after two of the three routers were killed. An unanswered salvo must land on all its outputs.

## A copy whose router died

A coded picture is whole at the receiver before its last packet has left, so a router that is killed in mid-frame leaves a
copy with no `sent` line. Taking the arrival time would call a copy from another hub late, and dropping the row would hide
it. It left no later than the kill, and no later than its arrival less the quickest path, so it gets the earlier of those.
A copy with no line and no kill near it fails.

## Stalls

A stall excuses as many frames as it lasted, plus one. That can be rounded either way, and it is rounded down: 45 ms at 50
frames a second excuses three.

The first guess was that this covers any stall. It covers a stopped core, but not a stopped machine, which a busy host
does to a virtual machine: runs failed at stalls of 68, 81 and 128 ms, in which the emulator too was late by about that much.
To see why, every process of a drill was frozen at once with SIGSTOP. These are frames lost on one output at a 200 ms delay,
one run each, at `8694e09`:

| frozen, ms | excused | replicas in the receiver's hub | one replica in another hub |
| --- | --- | --- | --- |
| 16 | 1 | 0 | 0 |
| 31 | 2 | 2 | 2 |
| 51 | 3 | 3 | 3 |
| 66 | 4 | 4 | 6 |
| 86 | 5 | 5 | 8 |
| 130 | 7 | 9 | 11 |

The receiver skips the frames that it should have handed on during the freeze. The routers miss those that they should have
sent, which are different frames, a window later. And frames captured early in the freeze no longer have time to cross the
network. So a stopped machine can cost twice its length, and no design can avoid that.

The allowance was left as it is. Widening it would excuse a router that is slow to recover from a stall, which is a real
fault. The verdict names the stall beside such a repeat, so that the reader can tell the two apart.
One of 79 ms failed `LiveDrill.BadRouters` in this way. The tests' drills now run side by side where there are cores for it, in 47 s and not 145,
which leaves less time for a stall to fall in.

## Can it fail?

The first drills on real processes all passed, which is also what a broken checker would say. `tests/drill` builds a
perfect record through the nodes' own line formats, plants one fault, and requires that exactly one check fails, in the
expected words. Limits are tried on both sides, a microsecond apart.

## Size

The drill keeps no rows while it runs, because it forks to restart a node, and forking a process of gigabytes would
stop its own stall watchers. It reads the nodes' files at the end, into 24 bytes for each row and 24 for each layer.
Two minutes of `soak` made 685,000 rows and an 81 MB `frames.csv`. On a busy machine the drill took 2 s to stop the nodes, read,
judge and write them, and no process passed 94 MB.

## Clocks of separate machines

On separate machines each host stamps its own record. The judge could fit each host's offset so that its frames look
punctual, and would then pass a router that is always 5 ms late. It takes measured offsets and a stated tolerance from the
user instead, and reports the tolerance with the verdict.

## Twins, fallbacks, sound and cascades, at 4.0.0

The judge sees a pair as an ST 2022-7 device would. A frame is there if either twin handed it on. If both did, they must
have sent the same bytes under the same sequence numbers. So two repeats must be of the same picture, and two frames of
sound must have the same samples, fades included. No event excuses a difference. Sequence numbers are put to the test in
the [simulator](../docs/internals/simulator.md) only, since a live drill's outputs send no RTP.

A frame that neither twin handed on fails check 1, unless two faults were in force on its way. Then it counts as a repeat,
and needs an excuse like any other. Each event is one fault, even if it stops a whole hub, but each twin that it names counts apart.
Bursts and changes to the show are not faults. Nor, here, is `camera_off`: one twin owes its repeats whatever ails the other.

### Fallbacks

A fallback counts as a switch, from its frame in the as-run log. Check 3 fails one that came before the output had been
`fallback_after_ms` without a picture. It also fails one that is missing:

```
FAILED 3. Exact cuts: every picture shows what was acknowledged
         - world/out1 did not fall back from v1/cam2 by frame 89955000304 (4.81 s), after 40 frames with no picture
```

| the production's routers | have this long, beyond `fallback_after_ms` |
| --- | --- |
| all well | 300 ms, plus `slack_ms`, plus four times the slowest usual path between them |
| one is not | 3 s |
| two or three are not | none is owed |

A router or a camera is **well** if no event has touched it, or its site's links, for 3 s. A camera's gateways must be well too.
A fallback is owed when a camera that is not well leaves an output with no picture, and a still or a camera that is well
remains on the list. Each cut starts the wait again. None is owed if an operator has
[overruled](../docs/fallback.md#the-rules) it, or while a switch answered `unknown` may be on air.

### Sound

Each sound level is held to checks 1 to 4 as if it were an output. The judge works out what it should carry from the
acknowledged switches and the level's [`follow`](../docs/sound.md#levels), and shares no code for that with the routers. At a fallback,
a level whose sound has been dead as long as the picture must follow the new picture. One whose sound never failed must stay as it is.
In between, either is right, and the judge goes by what airs before the output's next cut.

Every sample outside a fade must be exact, and no frame may begin with a click. Silence stands for a repeat, and `max_repeats` limits it too.
`report.json` has `sound_frames`, `silences` and `excused_silences`.

### Cascades

A picture names the camera that captured it, however many productions it has passed through. The judge works out which that should
be from the switches of them all. An excuse covers a [cascade](../docs/cascade.md) if it names the production upstream, what that shows
at that frame, or the receivers that send it on.
