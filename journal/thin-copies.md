# Fewer bytes at no more risk

Thin copies were [taken out again](bug-thin-copies-lose-frames.md), with `code_risk --resends`. b50d400b has both.

## Problem
Venues send 2.21 times the bytes that Kestrel needs. The aims were 2.0 there, 1.6 in a hub of six routers with time for two resends, and in the end 1.6 on any four paths and 2.4 on two.
An earlier saving was [paid for with protection](bug-thin-parity.md), so each had to come at no more risk by `code_risk`, in long runs of loss too.

Figures of risk are frames of 750 kB lost in ten million, at 1% loss. Counts differ by about their square root.

## Kestrel cannot reach 2.0
Its 2.21 is 2.02 packets for each of data, 1.066 for headers, and 1.026 for frames that are sent and not shown. So 2.0 needs 1.826 packets.
`code_risk --ideal` plays the best that any code of one frame could do: any 541 packets make the frame, and routers take turns by the packet.

| a router dies | packets | runs of 4 | runs of 30 |
| --- | --- | --- | --- |
| **today's code** | 2.02 | 124 | 1,193 |
| ideal | 1.93 | 0 | 1,116 |
| ideal | 1.826 | 0 | 8,136 |
| 24 rows of data in 47 | 1.98 | 1 | 1,343 |
| 24 in 45 | 1.89 | 3 | 4,173 |
| 25 in 45 | 1.81 | 67 | 14,501 |

So the floor at today's risk is 1.93 packets, or 2.11 times the bytes, and a table of at most 64 rows wins under 2%, for twice the work of coding. A long run uses up packets, however cleverly they are coded.
Likewise 1.6 times the bytes on four paths is 1.5 packets, and with a path dead the ideal code then loses 191,538 frames to long runs, where today's loses 268.

**Other cameras as spacers.** Cameras on air take turns on a path, so a run falls on several. The rows for tall tables, here and above, are from a model that gives `code_risk`'s figures for today's code.

| lost to runs of 30 | packets | one camera | two | three |
| --- | --- | --- | --- | --- |
| today's code | 2.02 | 1,193 | 116 | 35 |
| 24 in 45 | 1.89 | 4,173 | 146 | 12 |
| 25 in 45 | 1.81 | 14,501 | | 164 |

A gateway could send 1.89 whenever it has two cameras for a hub. But Kestrel has 40 copies on 24 pairs of venue and hub, so by arithmetic it would still take 2.1.
And the gain holds only while runs are counted in our own packets. A real queue overflows for a time, and then more cameras are no help. It was not built.

## Thin copies
What beats that bound is a second chance. A thin copy has just enough rows that any one failure leaves the 12 of a block. Loss on top of that leaves holes of a few packets, which are asked for again.

**The wrong guess** was that a resend covers every failure. It does not cover the first replica's own. The standby starts 45 ms before a frame is due, however long the delay, and a replica that is only sick
does not wake it sooner. The options:

| | rows | |
| --- | --- | --- |
| six holders alike, with parity for any one's death | 20 | 1.79 times the bytes, by arithmetic |
| the first replica holds nothing, and four others 4 rows each | 16 | Its death leaves what it leaves today. But no run then falls on a dead router's packets, so long runs cost more |
| **the same, with a row more** | 17 | 1.52 times |

A camera may be on two outputs with different first replicas. When one cuts away, the other is left to ask alone for frames that are on their way. So subscriptions of different first replicas are no longer joined, and none of them holds a row.

| `code_risk --resends` | packets, usual and thin | usual: runs of 4; of 30 | thin |
| --- | --- | --- | --- |
| four paths and five routers: the first replica dies | 2.02 and 1.43 | 124; 1,193 | 5; 774 |
| another router dies | | 124; 1,193 | 0; 0 |
| a path dies | | 0; 268 | 0; 0 |
| all paths lose a fifth, of 100,000 frames | | 756; 720 | 5; 2 |
| two paths and three routers: a path dies | 2.68 and 2.36 | 122; 8,879 | 30; 95 |
| the first replica dies | | 0; 11 | 0; 0 |
| a first try on two paths (6b73962c): a path dies | 2.68 and 2.02 | 122; 8,879 | 7,321; 1,322 |

That first try had only one path left for its resends, and so was sixty times worse in short runs. The deal now counts the chance that both resends fail.

The usual figures have three holders and no resend, as `code_risk` always has. At such a delay a usual copy could be resent too, and so is safer still. What a thin copy spends is that margin, and some of the slack, just after a failure.

## Measured
`drills/six-routers.toml` in the simulator, which counts no control packets. It has Kestrel's rate of cuts for each output.

| | times the bytes |
| --- | --- |
| no cuts | 1.521 |
| with cuts, after each of which a delay's worth of frames has been sent | 1.592 |
| and half of them previewed | 1.654 |
| and the drill's faults | 1.680 |

So cameras on air meet 1.6, and the whole drill misses it by its previews and faults. Three seeds of three pass there, as do ten single faults on nine seeds each, at a delay that only just allows thin copies.

Live, on a busy machine, it took 1.68 to 1.69 and passed four runs of six. Two had a picture that left its router late, and one of those had a repeat. Neither was traced. In a run that passed, the only pictures
that left within 7 ms of their time were the first of a router that had just come back.

Played beside the build before, on cores that were too few for both, that one took 2.19 and had 501 repeats. This
one had 256, and took 2.12, since a hub that seems full is sent no thin copies.

## Left
- Previewed and carried cameras keep their parity, because nobody mends their frames until a cut, and then there is no time. Mending them would cost the LAN their whole rate.
- If one output cuts to a camera within about 100 ms of another's cutting away from it, a few frames were dealt for the wrong replica. Its death in that moment can cost them.
