# The operators' door

## The problem

The desk's control thread sends commands and keeps show time. HTTP, TLS, JSON and 60 multiviewers must not delay it,
an operator's takes must keep their order, and the port may face the internet.

## Threads

The door has one thread for sockets, which hands the control thread finished commands. A second makes the large
responses (status, the as-run log), and a third watches the token file, since a slow disk must not hold up a take.

The guess was that tiles would need threads of their own as well: 60 viewers of 24 tiles are about 500 MB/s. That would
have meant moving a TLS stream between event loops, so it was measured first (`node bench/console.js watch 60`, at
541583c, plain HTTP on loopback, on a busy 32-core machine):

| | |
| --- | --- |
| instants to the slowest of 59 readers, in 30 s | 1,500 |
| the whole desk | 0.36 cores |
| press to answer at the same desk, p50 and p99 | 12.3 and 22.5 ms |
| repeats on 10 outputs | 0, and 20 frames excused by stalls of the machine |

A second run, at 980df06, gave 1,500 instants, 0.45 cores, 12.8 and 22.1 ms, and no repeat or stall.

An answer waits up to 20 ms for its tick in any case, which leaves little to gain. Viewers of the same cameras share
one message, and the rest is the kernel's copying. The threads were not built. TLS was not measured, and is the first
place to look if one desk must serve many more.

## Order

Separate HTTP requests can pass each other, so commands can also go on a WebSocket, many in flight. The desk numbers
them as they arrive.

## Identity

Answers are remembered by sender and sequence number, both chosen by the client. Left at that, any operator could use
up another's numbers, or make their takes count as overtaken. So the desk puts the token's operator and a slash before
every sender, and no operator's name has a slash. That needs no state, and every desk agrees.

Tokens are in a file beside each desk, and not in the schedule. A withdrawal then works with the routers down, and
across productions, which share nothing. The price is that the file must be copied to every desk.

## Limits that were wrong at first

- **Size is not enough.** To refuse a repeated key, the parser takes a callback. In that mode the JSON library scans the
  parent after every object. A list of 87,000 empty objects fits the 256 KiB limit, and took 5.3 s to parse. Any
  view-only token could have stopped every take at the desk. A body may now have 16 objects, and each KiB is charged to
  the operator's allowance before it is read.
- **A full table should not refuse the newcomer.** Whoever opens 2,048 idle connections would keep operators out. The
  one that has been quiet longest is closed instead, and WebSockets, which have shown a token, are counted apart.
- **`sudo framelock token withdraw`** replaced the file with one that only root could read. The desk would have kept
  the old tokens, the withdrawn one among them. The file now keeps its owner.
