# Ten times Kestrel on one machine

## The problem

`drills/ten-times.toml` has 184 nodes, at 0.25 Mbit/s and 50 frames a second on four paths. The first guess was that a low bitrate
would make it cheap. It does not: the cost follows packets and wake-ups. Eased to 25 frames a second on two paths, it still filled 32
cores, and failed with 61,000 to 295,000 repeats. In the simulator, where nothing waits for a core, it passed. It was put back to
Kestrel's rate (`8d784d6`), since the lighter drill hid what it is there to find.

All figures are from a shared 32-core virtual machine, whose speed varies by a fifth from minute to minute. They are single runs unless
stated. The **third** is the same show with 27 venues, 27 routers and 90 outputs. It took 11 cores, and no function of ours reached 3% of
a control thread's time. A router's woke 1,270 times a second, at 70 µs each.

| thousands of packets a second | ten times, first 2 s, before | the third, at 7 s, after |
| --- | --- | --- |
| probes at 40 ms between venues and routers | 257 | 0 |
| slower probes and fillers between them | 88 | 15 |
| requests for frames | 29 | 3 |
| receipts | 29 | 2.4 |
| schedule | 24 | 8 |
| media, with its fetches over the LAN | 250 | 30 |

These were counted in the simulator. [small-frames.md](small-frames.md) has the media's part, and [emulator.md](emulator.md) the link emulator's.

## What was done to the control traffic

| change | why it is safe |
| --- | --- |
| A packet with no news is **patient** (`e33d0f4`). A header byte steers it, by a four-line socket filter, to a second socket on the same port, which wakes nobody | The kernel stamps its arrival, and it is read before the next poll. So no measurement or deadline sees the wait |
| A **routine** message takes one path in turn: repeated requests, calm receipts, retries and watches | It takes all of them again once any probe is overdue |
| A link that carries only light cameras is **steady**: it is probed every 500 ms | Each packet is a whole copy, and the hub's other routers report a dead one. Other cameras keep 40 ms |
| Timers that can wait share **beats** of 7, 21 and 105 ms | None divides a frame period |
| Only a request for frames that are new and near is urgent (`85a8b37`) | One switch changed a router's wants five times, and only the first is needed at once |
| A venue lays routes only 210 ms ahead, and once for a hub's replicas (`dcb32e4`) | Two busy venues had two thirds of a burst's repeats |

| cores of the third, with the media's and emulator's changes | calm | in a burst of 1,200 switches |
| --- | --- | --- |
| before | 11.0 | |
| `e33d0f4` | 5.3 | 12.4 |
| `85a8b37` | 4.0 | 9.0 |

Two ideas were weighed and not built. Media could stand in for probes, but a light camera's packets reach a given path and router only now
and then, so silence proves nothing. A hub could share one measure of each path, but that saves two thirds at most, and hides a fault at one router.

Routine receipts for all flows were tried, and a congestion test then failed on 4 seeds of 24 against none. Those of a busy flow take every path again (`12ffcde`).

## The burst

The whole show then took 16 to 19 cores when calm, and the 4,000 switches added about 15. The profile was flat, and trimming packets and plans
further (`41846fe`) left about 10,000 repeats. What mattered was how 370 real-time threads share cores that are all busy.

| | repeats with no excuse | answers in time |
| --- | --- | --- |
| four ranks of real-time priority, by slack | 14,253 | no |
| ordinary priority | 2,598, and frames left late | yes |
| four ranks, each node held to one core | 59 | yes |
| one rank, but for playout (`7eedded`) | 0 to 880 | in 3 runs of 9 |
| and fewer emulator threads (`6f868a1`) | 0 | in 4 runs of 7 |
| and a crowded control thread rests for 3 ms (`6f3161d`) | 0, but for stalls | in 9 runs of 9 |

With ranks, each wake-up pushed another thread to another core, and the highest never waited, so they never took their work in bunches.
Venues' workers stood lowest, and got half of what they needed.

Late answers looked like a slow disk. But those pressed all through the burst came together at its end. The likely cause is that a sync needs
one of the kernel's own threads, which run only when no real-time thread wants the core. Control threads fill any gap, by waking for fewer packets at a time. Now one that has had to wait
for a core rests between turns. In alternating runs, the median answer in the worst 200 ms fell from 302 and 422 ms to between 112 and 131.

**Wrong guesses.** tcmalloc gained nothing, though allocation is a tenth of the profile. Gathering for 4 ms at all times halved the routers'
wake-ups in the burst, and saved only 13% of their time. One rank was first given to light shows alone (`c137318`), which was a needless special case.

## Where it stands

Three runs of each at `6f3161d`, in turn. Kestrel is `kestrel.toml --mbps 0.25`. Cores are the mean over a run, faults and burst included.

| | Kestrel | ten times | ratio |
| --- | --- | --- | --- |
| press to cut, p99, ms | 379, 375, 374 | 362, 381, 366 | 0.98 |
| all nodes and the emulator, cores | 1.5, 1.4, 1.5 | 15.4, 14.6, 15.9 | 10.3 |
| router, thousandths of a core for each replica | 10.8, 9.9, 10.7 | 11.2, 10.7, 11.5 | 1.06 |
| venue, for each camera | 1.45, 1.37, 1.45 | 1.56, 1.50, 1.62 | 1.10 |
| receiver, for each output | 3.3, 3.0, 3.2 | 3.3, 3.1, 3.4 | 1.03 |
| desk, for each operator | 1.15, 1.02, 1.13 | 0.88, 0.83, 0.91 | 0.79 |
| router, median peak MB | 43 | 50 | 1.17 |
| venue of 24 cameras, MB | 46 | 53 | 1.15 |
| receiver, MB | 41, with 13 outputs | 56, with 32 | 1.39, or 1.1 at 0.55 MB for each further output |
| desk, MB | 36, with 20 operators | 43, with 50 | 1.21 |

**A timekeeper misses the aim.** One that makes 13 replicas took 0.157 cores against Kestrel's 0.124, which is 1.27 times, and one with 10
took up to 1.5 times. Every node probes all five, so this cost still grows with the show. A router with 13 and no time to keep took 0.11 to 0.14.
The busiest venue takes 0.15 cores, since every production wants its cameras.

**It does not pass every time.** These are all the whole runs since the last change:

| build | verdict | stalls | what failed |
| --- | --- | --- | --- |
| `6f3161d` | **passed** | 97 | |
| `6f3161d` | failed | 99 | One receiver skipped frames at 13 s, after the burst, with no stall noted. The cause was not found |
| `6f3161d` | failed | 191 | 185 repeats, the first at 3.4 s, beyond what a stall of 72 ms excuses |
| `17fdcbc` | **passed** | 50 | |
| `fb38e71` | failed | 45 | 22 repeats, the first at 35 s, beyond what a stall of 55 ms excuses |
| `fb38e71` | **passed** | 61 | |

In all six, every picture was the right one and left in time, and answers came in time. The burst still fills the machine for a second, so it needs all 32 cores to itself.

The host stops this machine every two minutes ([slow-wake-ups.md](slow-wake-ups.md)). Two more runs, at `fb38e71`, were timed to fall between
those stops. Both passed, on 13.3 and 13.8 cores with the emulator. The show also passed on [184 machines](separate-machines.md).
