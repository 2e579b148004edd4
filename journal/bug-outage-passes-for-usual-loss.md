# The start of an outage passed for usual loss

**Found by** timing `long-haul`, which had two states once a fibre was cut. Good runs sent 2.6 times the bytes. Bad ones sent 3.0 or more over a short run, and had up to 115 repeats, on a machine that was half idle.

**The wrong guess** was that late frames were taken for loss, which added parity, which made frames later. A trace of the gateway showed its usual loss jump from 0.2% to 11.3% at the cut, and stay there to the last digit.

**Cause.** Loss is counted by intervals of 131 ms, and one that lost under half was taken as usual. The interval in which a path is cut loses any share at all, by the cut's phase.
The path is then left out, and is never measured again. Parity goes by the median of the lanes, which with two paths is the dead one's.

**Fix.** An interval counts only if something of the next has come.

**Test.** `TwoPaths.TheLossAsOneIsCutAddsNoParityToTheOther` cuts at four phases, and failed before.

| `long-haul` for 8 s, without AVX-512 | times the bytes | repeats |
| --- | --- | --- |
| before | 2.97, 2.99, 2.64 | 70, 63, 10 |
| now, which also deals frames evenly and has cheaper passes | 2.63, 2.63, 2.63 | 0, 1, 0 |
