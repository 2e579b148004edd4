# A standby with little slack, and twins that wait

## The problem
`busy-hosts` took 20 to 23 cores, and its receivers 7 of them. In one profile they had 9.0: 3.2 in switching threads, 1.3 in the cipher, 0.8 in reading, and 0.7 in the drill's
comparing of pictures. The record showed why: in London each twin got 1.6 to 1.8 copies of every frame. At a delay of 120 ms a frame is whole at the receiver about 40 ms before it is due,
and a standby in the hub waited for a receipt only until 45. So both replicas sealed and sent nearly every frame to both twins, and the drill opened and read each copy.

The first guess was the stale backlog after a pause. By arithmetic, the part of a router's backlog that is past its time costs each worker about 2 ms to open. Dropping it would also
make the delay adviser take those frames for lost. It was not built.

## What was changed
Simulated figures are of `busy-hosts`, one seed, with no repeat in any run.

| change | by itself |
| --- | --- |
| A standby whose receipts come between 45 and 20 ms before the frame is due makes the frame as before, and holds it back until 20. It stops after two frames with no receipt. A standby in another hub already did so | At 100 Mbit/s: London's copies fell from 1.32 to 1.07, and all outputs' bytes by 12%. Live, where frames are 10 ms later, from 1.8 to 1.07 |
| A twin's worker is patient, as a lone receiver's is. It needs its twin's notes only at its own timers, and reads before each | At 300 Mbit/s: receivers' cores fell from 4.44 to 3.85 |
| A receiver's worker that wakes over 10 ms late asks for nothing for 4 ms | One pause of 55 ms drew six whole frames that lay in its socket, on each of four seeds. Now it draws none |

A standby that always sent at 20 ms would be simpler. But where receipts come early, as in Kestrel, it would give up 25 ms of slack and save nothing.

## Live
London's half of the drill, for 6 s, in turn, on 32 virtual cores with AVX-512. "After" has the first two changes.

| | routers' cores | receivers' | gateways' | result | seconds waited for the host |
| --- | --- | --- | --- | --- | --- |
| before | 5.31 | 4.15 | 2.03 | 6 repeats | 12 |
| after | 4.01 | 2.48 | 1.87 | passed | 8 |
| before | 5.05 | 3.67 | 1.87 | passed | 9 |
| after | 3.73 | 2.12 | 1.73 | passed | 3 |

The host was quieter in both later runs, so the ratio of 0.72 may flatter. Part of the receivers' gain is the drill's own, which has fewer copies to check.

The whole drill, before the changes, had 390 repeats on a host that stalled 500 times in 14 s. Routers and a gateway shed cameras on air, and the runs of repeats
that the judge named were on those cameras or amid stalls. Simulated with all nodes on 15 cores, the new build passes 9 s. On 12 it sheds, and has 660 repeats.

## What it costs
When the first replica stops at such a delay, the next two frames leave 20 ms before they are due, and not as soon as they are whole.

## What stands in the way
- A paused twin gives no receipts, so the standby sends it second copies, which double its backlog.
- A router copies each output into the kernel once for each twin. That was 1.8 of routers' 11.7 cores before these changes.
- The drill decrypts and stores each second copy, and reads every picture again from cold memory as it is handed on. Reading it while it is warm would no longer check what is handed on.

## A trap
In `frames.csv` a copy's time is when its replica last sent any of it, to either twin. So a resend to a twin that has just resumed makes the other twin's copy look late.

## `ten-times` and its 9.3 times the bytes
Most of that is no collapse. A frame there is one packet of 625 bytes, which goes as five whole copies. Calm and simulated, gateways send 5.5 times the bytes in media, and
about 1.5 more in control packets. The rest was not traced. Control threads take about four fifths of its cores, and routers send 250,000 control packets a second.
