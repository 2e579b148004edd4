# On air with nothing leaving, and off air with nothing lost

`air` was judged from what a receiver's workers handed on. Four ways showed that this is not what viewers get.

| how it showed | cause | fix |
| --- | --- | --- |
| With only the `rtp out` threads stopped, `on_air` stood for all 6 s, with no alarm. | Those threads publish their own status, so a stopped one leaves its last good word. | Each stream has a count that the workers raise and its thread clears when a frame has left whole. Whoever asks reads it. `on_air` now ends after 0.45 s. |
| A queue at the receiver's own port ruined three pictures in four, with no alarm. | Linux tells a UDP sender of that only with `IP_RECVERR`. | Outputs ask for it. |
| Twins that each stopped for 120 ms, 150 ms apart, read as off air. Every frame had arrived. | The desk took the better twin, and each had missed 5 of its last 32 frames. | A failing twin reports which frames it missed, and the desk counts those that both did. |
| A receiver that only its far replica could reach read as off air. | The desk asked only its hub's routers. | It believes the replicas too. |

**Why frames, and not a time.** A time since the last send would raise the alarm after any stop of the whole process, which is already told as skipped frames. It would also miss a thread
that runs, and drops every frame as late.

**`IP_RECVERR` has a price.** Each ICMP error then fails the socket's next send, so a monitor that is switched off, or a closed RTCP port, would cost good packets. `send_past_icmp` tries again.
Draining the error queue was the other way, but the kernel queues the error before it marks the socket, so one can slip between the two. The queue's drops are also far commoner than
other refusals, and the alarm lasts 5 s. So `air` now counts refused frames, 5 of 32 as for repeats, and not the alarm alone.

**Left.** A queue that splits a batch and keeps any of it reports no loss. It is seen once it drops a whole batch, as it soon does under a lasting overload.
