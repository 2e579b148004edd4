# Fewer sends and fewer turns

All figures are of a quiet 32-core EPYC without AVX-512, for 5 s on air, in turn. Cores include the link layer. Kestrel ran without its events.

## A wrong start
To save time I first ran two drills side by side, on 16 cores each. Two changes then seemed to take a fifth off Kestrel, even off nodes that they do not touch.
Both had run beside a lighter neighbour. Nothing below shares its machine.

## A row that fits a batch
A frame of 300 Mbit/s has 541 symbols, and 12 rows of one batch hold 540. So each row of 46 left as two sends of 23, and a frame took 48 sends, and as many reads.

| option | what came of it |
| --- | --- |
| Let a batch run on into its lane's next row | 36 sends, but a path's packets leave the order of the table, on which the risk of long runs rests. Not built. |
| 14 rows, which twins share evenly | 28 sends. A dead router then leaves 1.29 times the data, and we ask for 1.3. |
| **13 rows, for 541 to 585 symbols** | 26 sends, and 1.31 times. Chosen. Larger frames still split their rows. |

Half of `every-camera` took 14.99, 14.52 and 15.13 cores with it, against 17.00, 15.78 and 16.81.

Thirteen rows first broke a property of twins, and I blamed the uneven share. The cause was that parity after slices was moved up by the number of data rows.
With an odd number, the odd twin's rows became even, and were the very rows that its twin sent of a whole frame. They now move by an even number.

## Fewer workers, which were not kept
| Kestrel, for 23 s with its events | routers | receivers | all |
| --- | --- | --- | --- |
| as it is | 4.71, 4.69, 4.60 | 1.70, 1.70, 1.65 | 9.61, 9.56, 9.38 |
| 2 workers at a router for 3, and half the receivers' | 4.57, 4.65, 4.42 | 1.51, 1.53, 1.46 | 9.21, 9.38, 8.95 |

All six passed. That is under 4%, for a third less in hand when a router dies. With one worker at each gateway too, calm Kestrel took 9.04, 8.89 and 8.54 cores, against 9.80, 9.64 and 9.58.
But a venue that is on most outputs would fill that worker. A show that knows its load can set `workers`.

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
Fetching the results' room before calling ISA-L gained nothing either: 7.29, 7.34 and 7.25 cores, against 7.15, 7.30 and 7.19.

## Where Kestrel's cores are now
With sealed shares, lent pages, full rows, patient receivers and that kernel, calm Kestrel took 9.80, 9.64 and 9.58 cores, against 11.99, 10.41 and 10.44 with none. That is about 0.92, and the aim was 0.75.
By `perf`, the workers had 8.15 of them:

| item | cores |
| --- | --- |
| libraries without symbols, which is nearly all libgcrypt's OCB and its waits for memory | 1.73 |
| the kernel's copies | 0.81 |
| parity | 0.62 |
| waking and switching | 0.46 |
| the recorder's reading of each picture | 0.27 |
| streaming stores | 0.24 |
| all else, with no item over 0.12 | 4.0 |

The control threads took 1.4 to 1.7 cores more, with no item over 0.08. What is left is per batch and per turn, and has no top item to mend.
