# Coming up from cold, and being late without shedding

## The problem
`every-camera` shed in its first 150 ms, and took 10 s to recover. Each gateway began all 24 cameras at once, with their old frames, in memory that had never been used.
Any lag of 3 ms that lasted 120 ms was an overload, though carried frames had 90 ms in hand. And in a burst of takes, control threads waited for a core behind workers.

## What each change gains
`every-camera` at 200 Mbit/s for 22 s, on the EPYC of [where-the-time-goes](where-the-time-goes.md). Each row takes one change out, and is one run.

| build | nodes' cores | press to cut, p99 | result |
| --- | --- | --- | --- |
| all changes | 21.3 | 55 ms | passed |
| carried cameras start at once | 21.6 | 55 | **shed at the start**, 111 ms behind; all back 10.5 s later. It was the machine's first run |
| control threads at the workers' priority | 21.5 | **126** | failed |
| no slack | 21.2 | 55 | passed |
| all, and the desk's API thread above workers too | 22.0 | 55 | passed. Not kept, since it cannot give way |

Slack gains nothing in a calm run. In the simulator, workers were slowed for a while, by so many µs a packet:

| slowed | 5.0.0 | now |
| --- | --- | --- |
| a gateway, by 11 or 12 for 0.3 s | sheds | sheds nothing |
| routers, by 24 for 0.5 s, 25 for 0.3 s or 26 for 0.2 s | shed | shed nothing |
| routers, by 24 for 0.8 s, 25 for 0.5 s, 26 for 0.3 s or 27 for 0.2 s | shed | shed |

None of those had a repeat.

## What we got wrong
- **Taking the slack off the lag, and changing nothing else.** A machine that truly lacked room then ran fuller, and had 35, 9 and 3 repeats where 5.0.0 had none. So a node that is shedding now spares nothing.
- **A lag within the slack does not prove that frames are in time.** Simulated routers lost nearly every frame for 3 s. A lost picture now ends the slack.
  So does a socket that overflows, which would keep the lag from growing. That is reasoned.
- **A router's frames on air wait behind the idle ones.** Waiting until the lag had used the slack cost 8 or 9 repeats an output, against a limit of 6. It is now judged by where it will be in 200 ms, and the cut is again sized by the whole lag.
- **Cameras did not start in turn at all.** The plan from before the clock locked had no turns, and workers began on it. Only a test of a whole gateway showed that.
- **We expected the pool to need more memory in jitter.** A router of a twelfth of `768-flows` grew by 26 MB, which is what the link layer holds. So it was left as it is.

A control thread above workers could starve them where a show shares two cores. After 3 ms without rest it yields as their equal. Without that, a worker beside it had no turn in 5 s.

## The drill
A failed drill said only which frames were lost, and the benchmark deleted its record. It now prints each node's alarm, with the worker, its lag and what it could spare.
It also waits until every carried camera is being sent. That alone would hide a bad start, so shedding at the start fails it.

## The link layer
In jitter, the layer read each packet from cold memory, and kept a heap of parcels. That was 12% of all samples. Packets now go into a bin for each tick of 200 µs, and are fetched two ahead.
`768-flows` at 110 Mbit/s, with jitter for 8 s of 20, took 1.98 cores in the layer, against 2.48 without the bins. That is one run of each.

A trial had handed each millisecond's packets over as one batch, whoever sent them. That gained more, but no network card would do it, so the node still gets them singly and at the same times.
The layer also judges a run of packets that share a fate at once, with the same draws. A trial of that gained 2%, and it was not timed again by itself.
