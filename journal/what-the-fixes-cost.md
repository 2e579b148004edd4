# What the fixes of 5.0.0 cost

b50d400b and 4d524086 ran in turn, three times, on a quiet 32-core EPYC. Each drill ran for its own length, with its own build's instruments.

| drill | build | passed | nodes' cores | bytes, times the cameras' | slowest 1% of cuts, ms |
| --- | --- | --- | --- | --- | --- |
| `kestrel` | before | 3 | 9.67, 9.65, 9.79 | 2.21, 2.21, 2.20 | 349, 359, 360 |
| | after | 3 | 9.61, 10.78, 9.43 | 2.21, 2.20, 2.21 | 353, 357, 361 |
| `768-flows` | before | 2 | 10.20, 9.97, 10.54 | 4.35, 4.38, 4.39 | 255, 53, 55 |
| | after | 3 | 10.32, 10.22, 10.23 | 4.39, 4.39, 4.39 | 54, 54, 53 |
| `quickest-paths` | before | 3 | 2.39, 2.40, 2.41 | 2.99, 2.97, 2.97 | 179, 181, 181 |
| | after | 3 | 2.42, 2.41, 2.52 | 2.95, 2.95, 2.95 | 182, 180, 181 |
| `overload` | before | 3 | 0.50, 0.56, 0.52 | 2.26, 2.26, 2.26 | 147, 135, 146 |
| | after | 3 | 0.52, 0.56, 0.56 | 2.26, 2.26, 2.26 | 139, 146, 141 |

The host stalled 90 times in the run with 10.78 cores. Only `overload` had repeats: 226 to 228 before, and 225 to 227 after.
These drills do not show [the cost of undoing thin copies](bug-thin-copies-lose-frames.md).
