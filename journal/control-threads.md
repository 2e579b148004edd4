# What control threads cost

## The problem

Control threads took about 2.5 of Kestrel's 11.5 cores, and 46% of `ten-times`. The aim was a third of that. **It was missed: they take 0.75 to 0.83 of what they did.**

## How it was measured

The machine was a busy 32-core virtual Xeon with AVX-512. Builds played one drill at the same time on the same eight cores, and each thread's time was read from `/proc` over 3 s.
Single runs differ by about 4%. The base is `e079d0d4`. **Light Kestrel** is Kestrel at 20 Mbit/s with no events. Its control threads took 0.8 to 1.1 cores, by the hour, so the rest of the 2.5 is
probably caches that media has emptied. The **wide eighth** has 60 venues, 11 routers and 38 outputs at 1.5 Mbit/s.

| light Kestrel at the base, in the simulator | a second |
| --- | --- |
| probes and fillers | 12,400 |
| reports of schedules | 2,800 |
| subscriptions and receivers' reports | 1,800 |
| receipts | 1,800 |
| all packets | 20,600 |
| turns | 6,600 |

**The floor** for these packets is 0.17 cores, at 6 µs to send one, 1.8 to read it and 0.5 for the cipher. The schedule, leases, receipts and beats need about 4,000 turns, which at
12 µs in the kernel is 0.05 more. That is a quarter of the base before any logic has run, so a third needs fewer packets. No way was found to send fewer probes and still
see one lane fail as soon.

## Each change by itself

Each was switched off in one build, which ran beside the same build with all on. A figure is the control threads' cores with it, over those without.

| change | light Kestrel | elsewhere |
| --- | --- | --- |
| Quiet packets wake nobody (`8cd9fc85`) | 0.97, 0.97, 1.03, 0.87 | wide eighth 0.75, and its gateways 0.58, with a third of the wake-ups |
| A node's quick probes leave together (`06e70599`) | 0.95, 0.97 | |
| Only schedules with news are polled (`5fe1562f`) | 0.97, 0.91 | |
| A gateway keeps its plan (`fe9e6431`) | 1.01, 1.00 | at 300 Mbit/s, gateways' control 0.85 |
| Half the workers (`939a7b95`) | | a third of Kestrel, in turn: workers 0.87, 0.95 |

These were seen only in profiles, as shares of the control threads' time:

| change | before | after |
| --- | --- | --- |
| Fewer allocations for a packet, calm | 6.4% in `new` | 4.8% |
| Frame times in 64 bits, calm | 0.8% | under 0.3% |
| The state is hashed where it lies, in a burst: applying ticks | 6.3% | 4.2% |
| Needs are kept for each output, and ranks for 100 ms, in a burst | 13.1% | 8.9% |
| Smaller sheets of waiting rows, in a burst | 2.5% | 1.0% |
| A gateway keeps each hub's orders, in a burst with three hubs | 4.8% | 4.1% |

| all together, cores of control threads | base | now |
| --- | --- | --- |
| light Kestrel, with the emulator as a process | 0.77 | 0.61 |
| wide eighth | 1.41 | 1.05 |
| an eighth with 20 venues, at 230 switches a second | 1.76 | 1.47 |

Press to cut is no worse. In three simulated runs of each build at 50 switches a second, the medians of cold and warm cuts were equal or up to 3 ms shorter.

## What only the whole of `ten-times` showed

A fraction of a show hides what grows as its square. The first 5 s of the whole, profiled in the simulator, had two such costs. Both were mended, and that profile was not taken again.

| | of all the time | now |
| --- | --- | --- |
| At each new seat or version, a router or receiver went through all 2,000 cameras for each output | 19% | once for each node that it places |
| All 80 routers asked each other for as-run indexes at the same moments, and each answer made a router go through all 79 | 12% | routers with no log in common rest longer, and at random |

## Quiet packets are back

They were [taken out](one-way-to-wake.md) for the sake of one rule. This time they are for control threads alone, and the simulator and the link layer hold them as the kernel does. A turn reads them first,
so no link is judged by probes that have yet to be read. Control sockets lost GRO, which could join an urgent packet to a quiet one.

## Wrong guesses, and what lost

| idea | result |
| --- | --- |
| That quiet packets would halve a router's turns | They fell by a sixth. Of 380 a second, 190 are the schedules', 55 receipts and 48 beats. |
| The program's code in huge pages | 1.07. Probably because each process then has its own copy. |
| An epoll in place of a read of each quiet socket (`a0aa846f`) | 1.02, 1.06 |
| That probes which share a throw stay together | An arriving probe sent any that was waiting for its beat, until that was stopped. |
| A fixed tick for workers | Not built. Earlier trials gained nothing from it at Kestrel's rate, and a router's holdoff already follows its slack. |

**A fault that the new timing found.** Three routers that stood still together gave up on each other, and so all left the next slot empty, and an exact take was refused. The test had passed by its phase, and now tries twenty.

## What is left

In light Kestrel, sending and reading packets is half of the time, and the link layer takes a quarter of that. Schedules are a seventh, and waking a ninth. The next steps are in the protocols:
probes that ride on messages or give one word for all paths, receipts sent straight to workers, and leases only when they change. In a burst, the cut list and a desk's view are still copied whole at each change.
