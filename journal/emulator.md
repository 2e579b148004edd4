# The link emulator

A drill must impair each packet on its own, yet `every-camera.toml` sends 125 Gbit/s (10.8 million packets a
second) through the emulator, on the machine that also runs the show. If the emulator is late, the product is
blamed. If it is later one way than the other, the clocks are.

The figures are from `bench/emulator_load`, in single runs of 3 or 4 s on a 32-core AMD EPYC virtual machine that
was also compiling. The load is 8 venues sending batches of 20 to 44 packets to 3 routers of 4 workers, on 4 paths.
"Late" is measured from outside, between the sender's clock and the receiving kernel's stamp, on a path with no
jitter and no reordering.

## The shape

A batch is read once, into the huge page where it waits. The model decides each packet's fate. What survives goes
into a timetable as pointers, and at each tick the pieces of one flow leave in one GSO send. A lost packet costs one
more `iovec`, not one more system call. A link's runs of loss belong to the link, whose packets reach many threads,
so a thread locks the link once for each batch. The model, the timetable and the loop around them are about 7% of
the time. The system calls are 89%, and the two copies alone are 33%.

## Wrong guess: eight threads would do

On its own, a core sends 45 Gbit/s with GSO and receives 140, which suggested 30 through one thread. The first
version (371058e) gave each thread 18 Gbit/s, ticked every 125 µs, and dealt sockets out path by path so that a cut
path would unbalance nothing. It fell 300 ms behind. A thread really manages 15 to 20: it copies to and from memory
that is never in cache, and 16% of its time went on waking receivers, which is dear in a virtual machine. Each
emulator thread woke eight of them at every tick.

Keeping all the paths of a worker on one thread (f7ee9da) wakes it once a tick, and is just as even when a path is
cut. With that, the tick and the number of threads:

| tick | 125 Gbit/s: threads | cores | late, p99 | 60 Gbit/s, a quarter reordered: threads | cores | late, p99 |
| --- | --- | --- | --- | --- | --- | --- |
| 125 µs (first version) | 8 | 7.0 | 293 ms, drops | 9 | 8.0 | 637 ms, drops |
| 125 µs | 10 | 8.2 | 288 ms, drops | 10 | 8.1 | 822 ms, drops |
| 250 µs | 7 | 6.1 | 239 ms, drops | 9 | 6.7 | 41 ms |
| 500 µs | 7 | 6.0 | 346 ms, drops | 9 | 5.5 | 0.83 ms |
| 250 µs | 10 | 8.0 | 21 ms | 10 | 7.1 | 111 ms |
| **200 µs** | **13** | **8.4** | **0.45 ms** | **13** | **8.2** | **0.31 ms** |

A full thread costs everything, so each was given about half of what it can do: 10.5 Gbit/s in batches, 2.2
reordered or 1.6 without GSO. That guess has since been [replaced](#threads-on-call). A longer tick is cheaper for reordered packets, but its lateness would start to show
in the smallest clean delay. Under load, control ports have threads of their own: at 125 Gbit/s their packets were
0.148 ms late at the median toward the hub and 0.147 ms back, and under 0.28 ms at p99.

## Being late made it slower

A thread that had missed some ticks sent them one by one. Reordered packets that it read late fell into many past
ticks, and left singly, so it never caught up. Now all missed ticks leave as one (8613a8c). Overloaded with
100 Gbit/s, a quarter reordered, it went from 383 ms late at p99 with 8,996 drops to 3.2 ms with none. At 60 Gbit/s it
went from 7.9 cores to 7.4.

## Small shows

There the cost is wake-ups, about 20 µs each on this machine. Packets carry the kernel's stamp, so they can wait
4 ms to be read, and their senders need not wake anybody. That and one thread in place of two took 200 Mbit/s from
0.16 cores to 0.10, though the gain did not stand out from the noise in the demo drill (0.12 to 0.17 either way).
20 Mbit/s takes 0.03. With 176 nodes, 1,408 sockets, 3 Gbit/s and 200,000 small packets a second, it takes 3.4 cores
and is 0.54 ms late at p99.

## Threads on call

Ten times Kestrel at a low rate is small packets over about 1,500 sockets. The emulator took 6.5 cores on 16 threads, and 36% of
that was going to sleep and waking: each thread woke at every tick for a few packets. Their number was a guess at the worst
moment, which is the start or a burst of switches, and a guess that was too low had already failed two drills.

Now the fronts are cut into more shares than will be needed, and one thread goes round them all. When its round runs
long it calls a helper, which takes whatever shares are free and rests after three short rounds (caba9c1). A stall of the machine makes
a long round, so the backlog is shared out at once. Single runs of 2 to 3 s, with help called after 0.6 ms:

| load | a thread for each share: cores | late, p99 | on call: cores | late, p99 |
| --- | --- | --- | --- | --- |
| 100,000 small packets a second, 1,408 sockets | 1.70 | 0.27 ms | 0.94 | 1.0 ms |
| 300,000 | 3.60 | 0.30 ms | 2.05 to 2.56 | 1.5 to 2.0 ms |
| 100 Gbit/s | 7.62 | 0.27 ms | 6.88 | 0.98 ms |
| 40 Gbit/s, a quarter reordered | 6.09 | 0.32 ms | 6.28 | 0.59 ms |
| `kestrel.toml` at full rate | 3.44 | 0.9 ms | 3.16 | 2.0 ms |

The price is punctuality. So a round of control ports now calls for help after 0.3 ms and one of media after 0.6 ms. A round of
very many fronts is allowed 1 µs for each, since in `ten-times.toml` helpers otherwise took cores from the nodes. So set, and
in an hour when the host was slower, 300,000 small packets took 2.45 cores and were 3.8 ms late at p99. In two alternating pairs of runs,
Kestrel took 3.9 cores against the old design's 4.1 and 4.3. On 8 cores, a hard day's burst of 400 switches took 1.2.

Two first tries gained little or lost:

| try | result |
| --- | --- |
| wake any resting helper, and let it rest after one short round | 2.98 cores against 3.83. Shares moved from core to core, and their state with them. Now the lowest rank is called, and each rank starts its round at a place of its own |
| call after two ticks, rest below half a tick, and twice as many shares | Kestrel at full rate went from 3.5 cores to 4.2. Its media comes in bursts, which kept many helpers ticking |

### Wrong guess: that the sockets were the cost

The aim was several times cheaper, and the suspects were a system call for each packet and `epoll` over thousands of sockets. A
stand-alone forwarder, with 100,000 packets a second between 1,472 sockets whose readers never needed waking, gave these µs a packet:

| way | read | send |
| --- | --- | --- |
| a socket for each front | 1.8 | 4.8 |
| the same, never fragmenting, so that no IP id is drawn (kept) | 1.7 | 4.5 |
| and reading only every 2 ms | 1.3 | 3.8 |
| 8 wildcard sockets, with `IP_PKTINFO`, `recvmmsg` and `sendmmsg` | 0.8 | 3.6 |
| and reading only every 2 ms | 0.5 | 3.5 |

Most of a send is the kernel's way to a socket that another core last touched, and waking its reader adds about 2 µs. Wildcard sockets
would save about a quarter of the whole, but they bind ports on every loopback address, so that two drills could collide, and a socket
cannot be shared out among threads. Reading less often gained nothing beyond the noise in the emulator itself, and it would hand a
`limit`'s queue its packets out of order. Neither was kept. Only fewer packets make such a drill much cheaper.

## Jitter that keeps order

The usual way draws a delay for each packet, and holds it behind the one before. Simulated for 5 ms of jitter:

| packets a second | least | p1 | median |
| --- | --- | --- | --- |
| 50 | 0.00 ms | 0.05 ms | 2.51 ms |
| 26,000 (one camera) | 3.02 ms | 3.74 ms | 4.51 ms |
| 300,000 | 4.39 ms | 4.61 ms | 4.85 ms |

On a loaded link that is not jitter but a fixed delay, which the idle way back does not have. It would make a
symmetric path lopsided by 3 to 4 ms, which no clock can see. So the extra delay is a function of time, like
the depth of a queue that others fill: uniform from 0 to `jitter_ms` at any load, new every `jitter_ms`, and never
falling faster than time passes. The price is that neighbouring packets get nearly the same delay. The `jitter` event
does draw for each packet.

## Not tried

Splicing pages into the socket would spare one copy and the kernel's zeroing of new pages, about a quarter of the
time, at three system calls a batch. It needs a corked socket, and threads share each sender's front.
