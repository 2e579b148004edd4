# Planning by the time that media takes

## The problem
Gateways planned by half a probe's round trip. Two ordinary lines belie that, and each was built from network namespaces:

| line | 5.0.0 |
| --- | --- |
| A download queues 300 ms on the way back. Pictures need 60 ms of their 200. | The deadline moved 210 ms, so the gateway sent nothing. |
| Media ports take a route 35 ms longer than the control ports', at a delay of 85 ms. | Every frame was late, while two good paths idled. |

Packets already bear their sender's show time, so the hub knows each one's way. An error between the two clocks is in that figure, and belongs there: the frame is due by the hub's clock.

## Options
| option | verdict |
| --- | --- |
| Plan by media alone. | Not built. A cold path has no figure, and the probes' rules for spikes and jitter rest on many drills. |
| Keep the difference between media and probes, and add it to the probes. | Not built. As a download drains, the probes fall first, and the stale difference makes a path look quicker than it is. |
| Hold the probes' way to the range that media has lately shown. | Chosen. Where the two agree, nothing changes. |

The floor is the least of three spans of 262 ms, so that a stall does not count and every worker's port does. The ceiling is the slowest packet of all three.

A lane that is left out has no media to measure. To forget its figure would try it again every second, at a cost of frames each time. So it carries one packet of each frame: 1.9 Mbit/s beside 23 in the second case.

At first that held even if only one other path was left. A one-way delay that ended 0.3 s before the other path was cut then cost 2 to 12 frames in five seeds, where 5.0.0 lost none. Such a lane now keeps a bare copy.

The deadline is apart from the plan. It is the least of the probes' figure and media's quickest packet, and with no media measured it is the frame's own due time.

## Results
On real processes, the first line loses no frame while its queue builds, stands and drains. The second lost none in 10 s, counted from 3 s after going on air.

Routers still expect frames by probes, when they time a repair or a cold take.
