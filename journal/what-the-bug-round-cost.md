# What the round of bug fixes cost

b50d400b is from before the round, f37aa7cb from its middle, and d1fb6473 is 5.0.0, 201 commits after the first. [what-the-fixes-cost](what-the-fixes-cost.md) has an earlier comparison.

**These runs show no cost, but are too few and too noisy to rule out a small one.**
- Where Kestrel had no stalled frame, it took 10.04 cores at b50d400b, 9.58 and 9.71 at f37aa7cb, and 9.62 and 9.73 at d1fb6473. In those runs the bytes were the same, and cuts took 353 to 363 ms at p99.
- On a noisy host b50d400b and d1fb6473 each passed 5 drills of 12. On a quiet one f37aa7cb passed 12, and **d1fb6473 passed 10**.
- `jitter-amid-cuts` went from no pass in ten to ten.

## Method
Each series ran two builds in turn, in the order of its table and with no warm-up, on a fresh 32-core EPYC virtual machine without AVX-512. Each build was made with `make`, and used its own instruments.
Every run is here. A round of the first and third series is:

```sh
for drill in kestrel 768-flows quickest-paths overload; do bench/drill_figures.py build/framelock drills/$drill.toml; done
```

**Wait** is how long the machine's cores waited for the host in that build's whole round. **Stalled** frames are those that [a stall](../docs/drills.md#stalls) excused.
A failure gives the numbers of its [checks](../docs/drills.md#the-checks). Bytes are those that venues sent, over those needed. Cores are of all nodes, without the emulator. `overload` allows 360 repeats.

## b50d400b and d1fb6473, on a noisy host

| drill | round | build | wait, s | result | repeats | stalled | cut p99, ms | bytes | GB between hubs | cores |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `kestrel` | 1 | b50d400b | 10 | passed | 0 | 0 | 361 | 2.205 | 4.7 | 10.04 |
| `768-flows` | 1 | b50d400b | 10 | **failed** 7 | 0 | 0 | 51 | 4.382 | 0 | 10.82 |
| `quickest-paths` | 1 | b50d400b | 10 | passed | 0 | 0 | 183 | 2.951 | 0 | 2.71 |
| `overload` | 1 | b50d400b | 10 | passed | 226 | 0 | 147 | 2.258 | 0 | 0.57 |
| `kestrel` | 1 | d1fb6473 | 52 | passed | 0 | 0 | 353 | 2.206 | 4.7 | 9.62 |
| `768-flows` | 1 | d1fb6473 | 52 | passed | 0 | 0 | 54 | 4.385 | 0 | 10.50 |
| `quickest-paths` | 1 | d1fb6473 | 52 | **failed** 1, 4, 6 | 1 | 285 | 182 | 2.923 | 0 | 3.07 |
| `overload` | 1 | d1fb6473 | 52 | passed | 217 | 12 | 132 | 2.254 | 0 | 0.64 |
| `kestrel` | 2 | b50d400b | 96 | passed | 0 | 172 | 352 | 2.201 | 5.6 | 12.23 |
| `768-flows` | 2 | b50d400b | 96 | **failed** 6, 7 | 0 | 0 | 254 | 4.384 | 0 | 10.84 |
| `quickest-paths` | 2 | b50d400b | 96 | **failed** 1, 2, 6 | 14 | 1,054 | 183 | 2.800 | 0 | 2.65 |
| `overload` | 2 | b50d400b | 96 | **failed** 1, 2, 4, 5 | 199 | 3,933 | 101 | 1.527 | 0 | 0.54 |
| `kestrel` | 2 | d1fb6473 | 40 | **failed** 1, 2, 4, 5 | 0 | 572 | 273 | 2.209 | 4.8 | 10.16 |
| `768-flows` | 2 | d1fb6473 | 40 | **failed** 1, 2, 4, 6, 7 | 0 | 3,450 | 237 | 4.012 | 0 | 11.54 |
| `quickest-paths` | 2 | d1fb6473 | 40 | **failed** 1, 2, 4 | 0 | 0 | 148 | 2.967 | 0 | 2.75 |
| `overload` | 2 | d1fb6473 | 40 | **failed** 1, 2, 4 | 216 | 0 | 103 | 2.301 | 0 | 0.59 |
| `kestrel` | 3 | b50d400b | 351 | **failed** 1, 2, 4 | 0 | 36,714 | 279 | 2.197 | 8.5 | 12.13 |
| `768-flows` | 3 | b50d400b | 351 | **failed** 1, 2, 6, 7 | 0 | 48,319 | 273 | 0.822 | 0 | 9.55 |
| `quickest-paths` | 3 | b50d400b | 351 | **failed** 6 | 2 | 150 | 181 | 2.944 | 0 | 2.86 |
| `overload` | 3 | b50d400b | 351 | passed | 225 | 0 | 133 | 2.254 | 0 | 0.60 |
| `kestrel` | 3 | d1fb6473 | 686 | **failed** 5, 6 | 0 | 46,305 | 615 | 1.246 | 8.5 | 14.96 |
| `768-flows` | 3 | d1fb6473 | 686 | **failed** 6, 7 | 0 | 1,414 | 295 | 1.199 | 0 | 7.48 |
| `quickest-paths` | 3 | d1fb6473 | 686 | passed | 0 | 0 | 175 | 2.982 | 0 | 2.53 |
| `overload` | 3 | d1fb6473 | 686 | passed | 225 | 0 | 135 | 2.258 | 0 | 0.54 |

d1fb6473 twice failed a drill that b50d400b had passed in that round: `quickest-paths` in the first, and `kestrel` in the second. b50d400b failed both in a later round.

Seven drills in a row, from b50d400b's second `overload` to its third `768-flows`, failed on frames that were 10 ms or more from their time within the first 2 s. Two of them had no stalled frame.
Both builds did so, and only in that span, which points to the machine. A slew of its clock would fit, since [show time ignores one](slewed-clocks.md) and the judge uses the machine's clock. That clock was not measured in this series.

## `jitter-amid-cuts`
Both builds ran one file, the same as d1fb6473's `drills/jitter-amid-cuts.toml`. [The bug's entry](bug-jitter-amid-cuts.md) has the fix. Nothing went between hubs.

| round | build | wait, s | result | repeats | stalled | cut p99, ms | bytes | cores |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | b50d400b | 0.05 | **failed** 6 | 54 | 0 | 549 | 3.488 | 1.96 |
| 1 | d1fb6473 | 0.06 | passed | 0 | 0 | 553 | 3.482 | 1.88 |
| 2 | b50d400b | 0.10 | **failed** 6 | 107 | 0 | 547 | 3.532 | 2.22 |
| 2 | d1fb6473 | 0.20 | passed | 0 | 0 | 559 | 3.447 | 2.08 |
| 3 | b50d400b | 0.13 | **failed** 6 | 189 | 0 | 545 | 3.561 | 2.40 |
| 3 | d1fb6473 | 0.08 | passed | 0 | 0 | 555 | 3.458 | 2.01 |
| 4 | b50d400b | 0.08 | **failed** 6 | 86 | 0 | 547 | 3.506 | 2.13 |
| 4 | d1fb6473 | 0.11 | passed | 0 | 0 | 538 | 3.447 | 2.02 |
| 5 | b50d400b | 0.18 | **failed** 6 | 161 | 0 | 542 | 3.542 | 2.38 |
| 5 | d1fb6473 | 0.07 | passed | 0 | 0 | 562 | 3.451 | 2.01 |
| 6 | b50d400b | 0.66 | **failed** 6 | 159 | 0 | 543 | 3.479 | 2.49 |
| 6 | d1fb6473 | 0.18 | passed | 0 | 0 | 550 | 3.504 | 2.28 |
| 7 | b50d400b | 0.21 | **failed** 6 | 181 | 0 | 541 | 3.521 | 2.46 |
| 7 | d1fb6473 | 0.21 | passed | 0 | 0 | 535 | 3.512 | 2.37 |
| 8 | b50d400b | 0.37 | **failed** 6 | 245 | 3 | 540 | 3.522 | 2.64 |
| 8 | d1fb6473 | 0.22 | passed | 0 | 0 | 537 | 3.496 | 2.35 |
| 9 | b50d400b | 17.92 | **failed** 4, 6 | 198 | 261 | 586 | 3.496 | 2.92 |
| 9 | d1fb6473 | 0.34 | passed | 0 | 0 | 546 | 3.496 | 2.28 |
| 10 | b50d400b | 0.16 | **failed** 6 | 180 | 0 | 563 | 3.535 | 2.36 |
| 10 | d1fb6473 | 0.14 | passed | 0 | 0 | 562 | 3.492 | 2.13 |

## f37aa7cb and d1fb6473, on a quiet host
This series was to tell whether the first one's failures came with the last 126 commits. The errors of 10 ms did not come back in either build, and the machine's clock kept within 1 ppm of its crystal over each drill.

| drill | round | build | wait, s | result | repeats | stalled | cut p99, ms | bytes | GB between hubs | cores |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `kestrel` | 1 | f37aa7cb | 2 | passed | 0 | 0 | 360 | 2.207 | 4.8 | 9.58 |
| `768-flows` | 1 | f37aa7cb | 2 | passed | 0 | 0 | 53 | 4.390 | 0 | 10.50 |
| `quickest-paths` | 1 | f37aa7cb | 2 | passed | 0 | 0 | 182 | 2.977 | 0 | 2.55 |
| `overload` | 1 | f37aa7cb | 2 | passed | 227 | 0 | 139 | 2.256 | 0 | 0.53 |
| `kestrel` | 1 | d1fb6473 | 19 | **failed** 1 | 0 | 3 | 354 | 2.209 | 4.8 | 10.67 |
| `768-flows` | 1 | d1fb6473 | 19 | passed | 0 | 0 | 53 | 4.392 | 0 | 10.27 |
| `quickest-paths` | 1 | d1fb6473 | 19 | passed | 0 | 0 | 182 | 2.962 | 0 | 2.35 |
| `overload` | 1 | d1fb6473 | 19 | passed | 226 | 0 | 141 | 2.258 | 0 | 0.51 |
| `kestrel` | 2 | f37aa7cb | 4 | passed | 0 | 0 | 360 | 2.207 | 4.7 | 9.71 |
| `768-flows` | 2 | f37aa7cb | 4 | passed | 0 | 0 | 53 | 4.385 | 0 | 10.25 |
| `quickest-paths` | 2 | f37aa7cb | 4 | passed | 0 | 0 | 182 | 2.953 | 0 | 2.37 |
| `overload` | 2 | f37aa7cb | 4 | passed | 226 | 0 | 129 | 2.257 | 0 | 0.51 |
| `kestrel` | 2 | d1fb6473 | 32 | passed | 0 | 33 | 359 | 2.206 | 4.8 | 10.86 |
| `768-flows` | 2 | d1fb6473 | 32 | passed | 0 | 0 | 54 | 4.388 | 0 | 10.29 |
| `quickest-paths` | 2 | d1fb6473 | 32 | passed | 0 | 0 | 181 | 2.948 | 0 | 2.39 |
| `overload` | 2 | d1fb6473 | 32 | passed | 225 | 0 | 127 | 2.257 | 0 | 0.56 |
| `kestrel` | 3 | f37aa7cb | 20 | passed | 0 | 5 | 354 | 2.206 | 4.7 | 10.36 |
| `768-flows` | 3 | f37aa7cb | 20 | passed | 0 | 0 | 53 | 4.389 | 0 | 10.36 |
| `quickest-paths` | 3 | f37aa7cb | 20 | passed | 0 | 0 | 180 | 2.958 | 0 | 2.62 |
| `overload` | 3 | f37aa7cb | 20 | passed | 227 | 0 | 151 | 2.254 | 0 | 0.57 |
| `kestrel` | 3 | d1fb6473 | 4 | passed | 0 | 0 | 363 | 2.207 | 4.8 | 9.73 |
| `768-flows` | 3 | d1fb6473 | 4 | **failed** 6, 7 | 0 | 0 | 269 | 4.382 | 0 | 10.04 |
| `quickest-paths` | 3 | d1fb6473 | 4 | passed | 0 | 0 | 175 | 2.946 | 0 | 2.38 |
| `overload` | 3 | d1fb6473 | 4 | passed | 226 | 0 | 142 | 2.257 | 0 | 0.51 |

Kestrel's median is 10.67 cores against 9.71. But in either build, the runs above 10 are those with stalled frames and the longer waits.

## Left unexplained
- **One skipped frame failed `kestrel`** at d1fb6473, in the last series. At 24.76 s, `helsinki/receiver` never handed on a frame of `split/out1`. Stalls excused three other frames in that run, and not this one.
- **`768-flows` sometimes loses one camera's frames from its very start,** with no stalled frame. At d1fb6473, `v6/cam16` lost 37 of 1,503 from 0.01 s, and cuts took 269 ms at p99.
  That is older than the round: b50d400b lost 240 of `v5/cam7` from 0.02 s, and in another run 124 of `v2/cam5` from 0.01 s, with cuts at 254 ms. f37aa7cb did not show it in three runs.
