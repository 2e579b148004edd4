# Coded or duplicate, as the default

`bench/protection.py` at ee07525, in the simulator: two cameras, one hub of three routers, four paths of 20 to 80 ms with 0.5% loss,
and five seeds of 4 s with the fault from the first second. Columns are frame size and delay. Bytes are a multiple of those needed.

Repeats in 2000 frames (and bytes), coded / duplicate.

| fault | 5 kB, 120 ms | 5 kB, 300 ms | 250 kB, 120 ms | 250 kB, 300 ms |
| --- | --- | --- | --- | --- |
| none | 0 / 0 (4.7 / 4.7) | 0 / 0 (4.7 / 4.7) | 0 / 0 (2.2 / 4.3) | 0 / 0 (2.2 / 4.3) |
| one path fails | 0 / 0 (4.7 / 3.9) | 0 / 0 (4.7 / 3.9) | 0 / 0 (2.2 / 3.5) | 0 / 0 (2.2 / 3.5) |
| two paths fail, 1 s apart | 0 / 0 (4.7 / 3.4) | 0 / 0 (4.7 / 3.4) | 0 / 6 (2.5 / 3.1) | 0 / 0 (2.5 / 3.1) |
| two paths fail together | 0 / 0 (4.7 / 3.1) | 0 / 0 (4.7 / 3.1) | 16 / 9 (2.7 / 2.8) | 0 / 0 (2.8 / 2.8) |
| three paths fail together | 1 / 14 (8.1 / 2.2) | 0 / 0 (8.0 / 2.3) | 92 / 303 (2.3 / 2.0) | 4 / 0 (2.4 / 2.0) |
| a router dies | 0 / 0 (4.7 / 4.7) | 0 / 0 (4.7 / 4.7) | 0 / 0 (2.2 / 4.3) | 0 / 0 (2.2 / 4.3) |
| a router and a path together | 0 / 0 (4.7 / 3.9) | 0 / 0 (4.7 / 3.9) | 14 / 0 (2.2 / 3.5) | 0 / 0 (2.2 / 3.5) |
| 1% loss on all paths | 0 / 0 (4.7 / 4.7) | 0 / 0 (4.7 / 4.7) | 0 / 0 (2.2 / 4.3) | 0 / 0 (2.2 / 4.3) |
| 5% loss on all paths | 0 / 0 (4.7 / 4.7) | 0 / 0 (4.7 / 4.7) | 0 / 0 (2.4 / 4.3) | 0 / 0 (2.4 / 4.3) |
| 10% loss on all paths | 0 / 0 (4.7 / 4.7) | 0 / 0 (4.7 / 4.7) | 0 / 12 (2.6 / 4.3) | 0 / 0 (2.6 / 4.3) |
| 20% loss on all paths | 2 / 7 (4.7 / 4.7) | 0 / 0 (4.7 / 4.7) | 0 / 274 (2.9 / 4.3) | 0 / 0 (2.9 / 4.3) |
| 2% loss in runs of 50 | 0 / 0 (4.7 / 4.7) | 0 / 0 (4.7 / 4.7) | 0 / 0 (2.2 / 4.3) | 0 / 0 (2.2 / 4.3) |
| 5% loss and a failed path | 0 / 0 (4.7 / 3.9) | 0 / 0 (4.7 / 3.9) | 0 / 15 (2.4 / 3.5) | 0 / 0 (2.4 / 3.5) |

`coded` is the default: 129 repeats in all against 640, on about half the bytes for large frames. With a tight delay there is no time
to resend, and whole copies leave holes that parity fills. It loses in one kind of fault, two sudden failures at once, which take
more than a code of twice the size can spare until the venue learns of them. With time for a resend that nearly vanishes.
Small frames save nothing by coding, since one run of loss can take several rows.
