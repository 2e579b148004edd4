# Parity by an additive FFT

This work was [set aside](set-aside.md), and is not in the product. Its code is at commit 3e4e8d29.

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

## Left
Each further sixteen rows find the polynomial again. The cipher is now the largest item. It already uses wide AES with AVX2, by libgcrypt's OCB, so no other library was tried.
