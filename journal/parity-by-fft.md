# Parity by an additive FFT

## The problem
Without GFNI, parity took 2.6 of the gateways' 13 cores in `every-camera` at 240 Mbit/s. ISA-L makes 15 rows from 13 with 195 products.
[A better kernel](fewer-sends-and-turns.md#a-parity-kernel-for-avx2-which-lost) for the same products had lost.

## The design
The matrix was Cauchy's, 1 / (p xor d). With parity numbered from 16, and a scale for each sixteen rows, that is Lagrange's formula for the points 0 to 15.
So the FFT of Lin, Chung and Han gives the same bytes with 49 products. Decoding, small frames and processors with GFNI still use the matrix. The wire's parity changed with it.

ns for a block of 13 rows, on an EPYC without AVX-512, the best of five passes:

| rows of parity | in cache: ISA-L | FFT | from memory: ISA-L | FFT |
| --- | --- | --- | --- | --- |
| 4 | 1,779 | 2,065 | 3,419 | 3,409 |
| 6 | 2,424 | 2,092 | 4,358 | 3,453 |
| 15 | 6,215 | 2,253 | 9,799 | 3,895 |

## What it gained by itself
One run each, of 5 s. The gateways took 10.86 cores for 11.67 in `every-camera` at 200 Mbit/s, and 2.63 for 2.81 in Kestrel.
That is half of what the table promises. Without fetching the next block they took 10.71 for 10.86, and 10.68 for 10.32 in another pair, so that is unproved.

It was then [set aside](set-aside.md), and later brought back unchanged and timed again, on an EPYC 9004 with AVX-512 and GFNI hidden from it.
Half of `every-camera` (96 cameras at 300 Mbit/s), for 3 s, in turn. The host took 7 to 11 s in each run.

| cores | gateways | all nodes |
| --- | --- | --- |
| ISA-L | 6.60, 6.80 | 12.40, 13.20 |
| FFT | 5.78, 6.02 | 11.89, 11.93 |

That is an eighth of a gateway. One of its two runs failed check 6, with a cut of 61 ms amid 28 ms of stalls.

## How many rows
A frame of 300 Mbit/s has 13 rows of data and 13 of parity. Only the rows that a frame's lanes name are made, once for each sending, and each batch is sealed once for all its lanes.
So nothing is made and thrown away. Fewer rows would leave less than 1.3 times the data when a router dies, and were not tried.

## Left
In a drill a block takes 5.5 µs, and not the table's 2.3. That is mostly not memory: with no fetching ahead, or of the results alone, the transform had 2,131 and 2,119 samples against 2,131.
With the same block's next lines fetched instead, it had 2,267. The fetching stays, since a real camera's data is cold and test frames are not.
Its loop is 408 vector operations for 32 bytes of each row, with little to spare.

Each further sixteen rows find the polynomial again. The cipher is now the largest item. It already uses wide AES with AVX2, by libgcrypt's OCB, so no other library was tried.
