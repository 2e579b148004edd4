# Dealing a gateway's frames evenly

This work was [set aside](set-aside.md), and is not in the product. Its code is at commit 3e4e8d29.

## The problem
All cameras' frames come at once, and `long-haul` has 18 ms to spare. A hash dealt 48 frames to 8 workers, so by arithmetic the busiest usually had 9 or 10, for a mean of 6.

## Options
| option | verdict |
| --- | --- |
| By a camera's place in the show file | A reload would move cameras away from the workers that hold their recent frames. |
| **A place that the gateway gives once, and keeps** | Places form teams of one for each worker, and the hash turns each team as a whole. Chosen. |
| The same at routers | Gateways and neighbours would all have to agree on the places. Not built. |

## What it gained
**Its own gain is not proved.** `long-haul` had 3 repeats in 14 s without it, and then shed at 5.8 s, with 26 repeats, with it. Another run with it shed likewise.
In that one the gateways went from 3.8 cores to 8.2 once a fibre was cut, and made several times the parity. The simulator shows no such rise.
A guess is that frames which leave late are taken for loss, which calls for more parity. That was not traced.

With [anchored workers](workers-stay-on-their-cores.md), and with what else had changed in protection by then, it passed twice: for 10 s, and whole, on 11.7 cores.
