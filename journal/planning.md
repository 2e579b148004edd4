# What to order

`framelock check` gave one figure for each site: its busiest case, over all paths together. Nobody can buy that. A carrier sells
one path, and that path must carry more when another fails. It also sized every output by its production's fastest camera, even
one that the output's format forbids.

## Rates
The rates still come from asking the sender's own code (`plan_crossing` and `allot_rows`) what it would send. They are now worked
out for each path, once for a usual day and once for each path that could die. A quarter of the old total was the obvious answer,
and is wrong three ways: a slow path carries nothing, the others take over from a dead one, and a frame in a hurry leaves at up to
three times its mean rate.

Too little capacity for the worst case is a warning and not a mistake. The worst case has every output on one venue's cameras, which
most shows never do, and a venue then gives up previews before programs.

## Machines
Nothing was measured for this. Each constant is a figure from [performance.md](../docs/performance.md), rounded up, and the
estimates have not been compared with a show on separate machines at full rate.

| constant | from |
| --- | --- |
| a gateway: 0.2 cores for each Gbit/s | 24 RTP cameras, or 7.2 Gbit/s, took 1.5 cores without GRO. A venue that sent 2.8 Gbit/s took up to 0.5. |
| a receiver: the same | 0.06 cores for each output of 300 Mbit/s |
| a router: 0.1 cores for each Gbit/s | Kestrel's routers took 0.7 cores on average, for what is by arithmetic about 8 Gbit/s each, in and out. |
| 0.4 cores for any node | a desk with 60 consoles |
| twice all that | a processor without AVX-512 |

That, with a core for each worker, advised 5 to 12 times what was used. The constants are now from `every-camera` in [the-whole-load](the-whole-load.md), without AVX-512:
0.1 cores for each Gbit/s that a gateway sends, 0.06 for a router and 0.07 for a receiver. RTP keeps its 0.2, which was not measured again. The advice is twice the sum, rounded down, and at least two.
It is then 1.4 to 2 times what `every-camera` takes. Whole copies are sealed once, so gateways that send them are still advised up to four times their use. Loopback has perfect GRO, so a real card may need more.

## Like cameras
Two forms were considered, and only the second built. Defaults on the `[[venue]]` would still leave a line for each camera's addresses,
and would need a twin of every key. A counter inside text, as in `"239.1.0.{1}:5004"`, is filled in where settings are read. So it works
for every key, sound and second legs included, and for outputs too. It acts only in a table that has `count` or a list of names, both of which were
errors before, so no older file changes its meaning.
