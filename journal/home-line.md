# A director at home

## The problem

24 tiles are 180 kB an instant, or 71 Mbit/s. The desk left out instants only when its own socket was full, and by then every queue on the way is too. Even with no queue, one such instant is 142 ms on a line of 10 Mbit/s.
So fewer instants alone cannot meet 150 ms: the tiles must shrink.

## The options

Chromium, 24 test cards, a line of 10 Mbit/s and 10 ms with an endless queue, and a router killed. Each run is 12 s, on a machine with a load of 30 to 60 on 32 cores.
That line is a TCP relay, which hides its queue from the desk's TCP, so the first row is worse than a home router would make it.

| | instants a second | median age, ms | 95% within |
| --- | --- | --- | --- |
| as it was | 6.6 | 7,798 | 12,597 |
| paced; tiles 160 or 80 wide; at least 18 a second | 25.8, 23.3 | 78, 79 | 115, 139 |
| with 120 wide too, since it had stayed at 80 | 20.7, 24.3, 21.6 | 85, 85, 89 | 111, 123, 120 |
| the same, at least 20 a second | 28.6, 24.8, 24.3 | 81, 77, 82 | 121, 106, 134 |
| and one pause left out of a round's rate, at a load of 80 | 24.4, 13.4, 12.9 | 86, 92, 99 | 143, 149, 194 |
| **and cuts that go by what the line has proven,** at a load of 50 to 70 | 25.4, 26.4, 27.1 | 91, 84, 91 | 151, 113, 123 |

A test card of 7,522 bytes is 3,057 at 160 wide and quality 70, 2,114 at quality 35, 1,667 at 120 wide, and about 1,200 at 80. Progressive JPEG saved only 6 to 8%, and was left out.

One H.264 mosaic would look far better in the same bytes. It was not built: it needs an encoder in the desk for each page, and an instant could no longer be left out at will.

## The pacer

The console confirms each instant. If the quickest of a round of them is 15 ms slower than the quickest of the last seconds, there is a queue, and the budget becomes 80% of what the line carried.

A model of the line found three faults in the first version:

| fault | effect | mend |
| --- | --- | --- |
| It began at the full rate | pictures 3.9 s old at 6 Mbit/s | The first instants go one at a time. The oldest was then 262 ms |
| The budget grew by the round, and rounds are long at a low rate | 11 instants a second over 100 s, where 26 fit | It grows by the second |
| A route that became longer passed for a queue | small tiles 30 s later, on a wide line | A delay that a cut does not change is the route's |

A fourth showed only with a real browser on a crowded machine, which got 12 instants a second, and once 2.3. Each spell of slow answers passed for a queue, and the cuts added up.
The first guess, that single pauses spoilt the measured rate, was true but not enough. The pacer now remembers what has passed with no queue, and cuts to 80% of that unless the queue is long or outlasts a cut.
In the model, with slow answers a third of the time, that took 10 to 14 instants a second to 23 or 24.
