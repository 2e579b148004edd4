# Fewer sends and fewer turns

All figures are of a quiet 32-core EPYC without AVX-512, for 5 s on air, in turn. Cores include the link layer. Kestrel ran without its events.

## A wrong start
To save time I first ran two drills side by side, on 16 cores each. Two changes then seemed to take a fifth off Kestrel, even off nodes that they do not touch.
Both had run beside a lighter neighbour. Nothing below shares its machine.

## Patient receivers
A receiver with a heavy flow woke every millisecond, though its frames came 80 ms early. Now it waits up to 0.7 of its window, by an eighth of the slack of the first frame that it lacks.
The load meter had to be told, since it takes a wait of over 3 ms for a thread that is behind.

| Kestrel | receivers | all |
| --- | --- | --- |
| before | 2.11, 1.82, 1.81 | 11.99, 10.41, 10.44 |
| patient | 1.97, 1.63, 1.65 | 12.19, 10.18, 10.51 |
| and routers that run 5 ms ahead of their pace, not 2 | 1.86, 1.69, 1.75 | 11.40, 10.24, 10.72 |

It takes a tenth off the receivers, which is lost in the noise of the whole. Larger bursts from routers gained nothing, and were left out.

## A parity kernel for AVX2, which lost
ISA-L's parity was the largest item of a gateway after the cipher. A kernel of our own took two vectors at a time, and fetched the next block meanwhile.
Alone it was quicker: 5,850 ns for a cold block of 12 by 14, against 7,400. In half of `every-camera` the gateways took 7.72, 7.65 and 7.91 cores with it, and 7.11, 7.25 and 7.17 without.
It is in the history, and was reverted.
