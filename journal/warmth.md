# Which frame a take can have

## The problem

A venue sends only the frames that routers have asked for. So the frame that a take is given must be one from which
its camera arrives without a gap. Too early a frame is a repeat on air. Too late a one is 260 ms that a director waits
for nothing. All three routers must pick the same frame, though each has its own view of the network.

## Who decides

The plain way is for the slot's owner to say "warm" or "cold", from what it is receiving. It was not built, because
the owner judges a lead before the take is applied. With hubs 80 ms apart that is 13 ticks, in which other slots can cut
the camera away or clear its preview. The owner may also be the router that makes no output, and receives nothing.

So the owner gives only what the machine cannot know: the cold frame, and whether a camera is carried, shed or silent.
The machine walks back from the cold frame through the ranges that the sealed state has asked for
(`schedule/warmth.cpp`). A range that has been cut short counts only as far as it now goes, even if the venue probably
sent more. A property test holds this to a venue that sends nothing but what is wanted at the moment of capture.
Letting ranges join across a gap of one frame fails it within 30 cases.

The same rule showed that **a cancel is a cold take in disguise**. It leaves the camera before the booking on air, and
routers had asked for that camera only up to the booking. A late cancel is therefore refused.

## When to ask

Three ways were run on `framelock simulate drills/kestrel.toml --mbps 4`, seeds 1 and 2, at 71bba49. Frames of 10 kB
need much parity, so only the differences in bytes mean anything.

| routers ask for a cold camera | repeats | venue bytes ÷ needed |
| --- | --- | --- |
| once the take is sealed | 4 and 2 | 4.765 and 4.733 |
| when the command arrives, from the cold frame | 0 | 4.847 and 4.804 |
| when the command arrives, from the first frame that is free on its outputs | 0 | 4.825 and 4.790 |
| (no switches at all, seed 1) | 0 | 4.637 |

The first is the third less the call to `add_standby`, and the second is the third less the call to
`first_free_frame`, both in `src/router/production/`. The third is in use. All of Kestrel's switching, burst
included, costs 4% more bytes than none.

Two guesses were wrong. Asking late was expected to fail on most cold takes across three hubs, but it failed 3 of 200
`far-hubs` runs: the venue still has the frames, and the delay's slack usually hides the wait. And asking from the
head of a long queue was expected to waste much in a burst, but it wastes 0.4%, because a command is undecided for so
short a time.

One mistake was caught on reading. Each replica first asked from its own estimate of the cold frame, less one. But
routers in different hubs know the way to a venue differently, one by measuring and one from the show file, and can
differ by three frames. A replica now asks from the first frame that it alone could get.

## A replica that the desk cannot reach

`drills/hard-day.toml` cuts one direction between two hubs, and on seed 9 the far replica missed a cold salvo's first
frame. The schedule rides out a cut link, but the early request did not: that replica heard of the take only when it was
sealed. The desk had also left the unreachable replica out of its allowance. Now each router passes a new command to its
peers in other hubs, and the desk allows the usual delay for a link that is down. With hubs and venue 80 ms apart, one
direction cut and 60 takes, repeats went from 51 to 0, and the slowest cold take stayed at 394 ms. Waiting a whole lead
whenever a replica is out of reach was the other way. It would have slowed every cold take whenever a router was dead.

## What is left

- A camera is cold as soon as it leaves the air. Keeping it for a second would make cutting back instant. At 400
  switches a minute that is 6.7 more streams beside 30 outputs, a fifth more bytes, so it is left to the preview.
- With routers in three hubs, a cold take needs the way to the other replica as well: 347 ms at p99 in the runs above,
  where the slowest path and the delay come to 280.
- When the only router in an operator's hub is dead, their takes travel to the next hub first. That is the likely
  cause of the one warm take of 321 ms in seed 1, whose lead was 263 ms.
