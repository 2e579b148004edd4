# An output as a source

A national production must cut the world feed in with its own cameras, on one instant, and lose no frame when one machine or path
upstream fails. The question was who sends an output on, and how much the rest of the program must know of it.

## Who sends it
Only the last of these was built, so the others have no measured figures.

| who | for | against |
| --- | --- | --- |
| The two replicas, with a publisher shared with gateways | No window in the delay: 10 ms less inside a hub, and 110 with hubs 80 ms apart. | A router that serves both productions must subscribe to itself, and links have no such case. The standby could no longer be spared. A frame that left on a lease must not be sent on, so there is a second rule for when a frame is final. |
| A gateway that takes the receiver's RTP | No new code on air. | Two more machines for each hub. RTP carries no test signal, so the simulator could not try it, and a repeat would arrive as a new picture. |
| The receivers, with the gateway's publisher | A receiver has already merged the replicas, settled leases and decided what is a repeat. | The window is added to the delay, and frames have no slack from leaving early. |

So `Venue` became a `Publisher` and a thin node around it, and a receiver that has a cascade owns one too. It hands over the grain that it has, uncopied.
This does not reach the aim of one server of resends: replicas keep their own.

Two receivers each send every row, where twin gateways send half each. Twins' reports are about RTP timing, of which there is none here, and
two receivers in different hubs have no path in common. By the planner's arithmetic that is 3.8 times the picture's rate, against 2.6.

## How much knows of it
The output enters the show as a camera with its own id, at a venue whose gateways are those receivers. Takes, previews, backlogs, fallbacks,
panels, the as-run log and removal by a reload then needed no new case. A node's `site` had meant both where it stands and whose cameras it
sends. Parting the two gave venues that stand in a hub as well.

A proxy made at the receiver would come over 200 ms after the cameras' own. The console shows one instant on all its tiles, so the
whole wall would have waited for it, and JPEG XS would have had none. The desk shows the proxy of the camera that is on air upstream instead.

## What the first sweep found
The first 600 seeds of `cascades` had 6 failures.

- **Four were clicks.** Receivers sent the sound as they had played it, faded. One that had lacked a frame faded the next one in, and a router
  could take that version after the other receiver's unbroken sound. They now send the source's own grain, and the last receiver
  does the fading. So a cut upstream is faded from the old sound's last sample, and not across from the old sound. The grain of a cut has since
  gained the outgoing sound's first 4 ms, unmixed, so the last receiver makes the same fade as the first.
- **Two were carried frames, lost when a router died.** "A whole copy on each path" is one copy on a LAN, and it went to one of three holders.
  Each holder now gets one.

Before that, two of 60 seeds failed for a fault of the drill. A hub holds frames for its longest delay, and says what it had only when it lets go.
With delays over half a second apart, the drill ended first.

With those mended, 700 of 700 seeds of `cascades` passed, and 40 of 40 of `drills/cascade.toml` at 0.3 Mbit/s. One live run of it at
30 Mbit/s, on eight cores, had no repeat and no silence outside the power cut, and a p99 from press to cut of 606 ms.
