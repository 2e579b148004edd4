# Every command expires

## The problem

Only a live take had a patience. A lock, preview, booking or cancel that was held up was judged against the **last press** of its kind on each
output, which the machine had to remember. That took [one mend](bug-held-up-commands.md) and [five more](bug-mends-of-held-up-commands.md) for the holes
in it, and a retry could still undo a newer lock. The cause is the same each time: an undated command has only its arrival for a date, so comparing two
presses compares a fact with a guess.

The take's patience had faults of its own, since it was only the end of its range:

| how it showed | cause |
| --- | --- |
| At one frame a second, a take pressed within the lead before a frame left was refused. | No open frame left within a second. |
| At a delay over a second, a cold take with no backlog was refused. | Its first frame left after the second. |
| At one frame a second, the command line was obeyed 1.9 s after the press. | Two roundings to a frame added up. |

## The rule

A command is refused in any tick whose slots close after its press plus its patience. Each command is then judged by its own date alone, and no two dates are compared.
The desk turns the expiry into a span from the due time of the pressed frame, so the machine needs only the rate and the lead, and rounds nothing.

| option | why not, or why |
| --- | --- |
| Keep the last presses, and mend the retry | Both readings of such a retry had been built, and each aired something wrong. |
| The desk refuses what has expired | It may be the retry of a command that was obeyed, and routers may stall after the desk has sent it. The desk does so only for one that it has just numbered. |
| A last tick, with the lead added in whole frames | At one frame a second, 30 ms of lead would add a second. |
| **An expiry that the machine checks** | It deleted `LastPress`, `LastClear`, the table of cancels, the desk's two memories of retries and its queue for stalls. |

[The first mend](bug-held-up-commands.md) had set this aside, since it refuses a rundown that takes over a second to load, and the retry of a booking after `unknown`.
That is still the price. It is a refusal, which the client reads, and every command now takes `patience_ms`.

## The range

The plan was for the machine to stretch a default range to the first frame that the camera can make. On paper that fails the second cold take of an output in one tick, which
needs the frame after. So the desk ends the range at the frame that is **captured** as the patience runs out. Any camera can make that one, a client can work it out, and the machine is unchanged.

A `patience_ms` that the client gives still bounds the landing, since the manual had promised "refuse rather than cut later than this". For the same reason a live take with
`not_after` waits as long as that frame does.

Two rules had leant on the old range, and would have made a take at a long delay slower: when a take of a preview fetches a backlog, and when a take gives its backlog up for a cancel
behind it. Both now ask whether it would land within a second. A router also stops waiting for frames or holds in a command's last tick.

## Order

The queue for stalls sorted what a desk read in the 50 ms after one. Without it, an older command can come second, and is refused as overtaken: by its number on each output, whatever its kind.

That alone would have lost a case that worked, two runs of `framelock take`, which are dated and not numbered. Numbering such commands by their dates was set aside: one sender's undated
command would then overtake its next dated one, which is the old comparison again. So the machine keeps a sender's last date beside its last number, and compares it only with other dates
that the client gave, when they are over 100 ms apart.

## Previews of two consoles

Views now name a preview's senders. A console clears under each sender of its own that the view names, and such a clear removes only that sender's previews.
A reloaded page is a new sender, so the page before it leaves its name in the tab's storage. It does so as it ends, or a copy of the tab would inherit the name of a page that is still open.

## What cannot be helped

| case | why | it costs |
| --- | --- | --- |
| The network holds up an undated command whole | It has the same bytes, and the same arrival, as a fresh one, so any rule that obeys one obeys the other. Pings would bound its age on a WebSocket, but a client that sleeps between commands answers none, and would always be refused. SW-P-08 has no such thing. | It is obeyed late. Its answer and the log name its true frame. |
| An old and a fresh undated command wait on one connection of a stopped desk | [The kernel keeps one stamp](dating-a-press.md). | Time: both are refused. |
| An undated command crosses a swap of names | Within a second of the reload it now gets an error. After that it is the first case. | Time. |
| Two connections, with no number and no date | The client cannot know which arrived first either. | No order is promised. |
| A near booking of a cold camera holds up its client's next lock, preview, booking or cancel | They were promised their order, and the booking cannot be decided until its frames are in hand. Deciding it sooner would refuse it. | Time: a round trip to the venue. |
| Another operator's preview replaces a tab's own | An output has one preview, which a panel's Take button airs. A preview for each sender could be built, but nothing would end that of a closed tab. | The tab says whose preview stands, and still airs only its own. |

## Tests

`Expiry.*` and `Overtaking.*` replace `HeldUp*`, and one of them is the property: no command is obeyed after one that was pressed over its patience later. `SlowRate.*` and `LongDelay*` had been
expected failures. `Queue.*` tests the router's queue, which now has no node around it.

## Retries, order and dating at 4.0.0

- **Raise the number with each new command.** One with a lower number than its sender's last on that output is
  [overtaken](../docs/switching.md#order). A different command under a number that is still remembered is refused. Another range, patience or
  `pressed_frame` makes it different. A named salvo counts by its name, even if a reload has changed its cuts.
- **Repeat `pressed_frame` or `pressed_ms` too,** which says when the button was pressed. Answers are remembered for 30 s. With it, a
  later retry is `unknown`. Without it, that retry would be a new take. With it, a retry may also name something that
  the desk's last reloads renamed or removed. A desk that has started since the press answers `unknown` if it cannot read the command, if the token may not give it, or if routers know only another under its number.

### Order

You need not wait for an answer before you send the next command. Two commands through one desk are carried out in the order in
which they reached it, if they share an output and either a WebSocket or a sender. That holds for every kind of command, and a
cancel shares all of its production's outputs. Commands for different outputs do not wait for each other.

Commands on different connections can still change places on their way, or at a desk that was stalled. The older is then refused as **overtaken**:

- A take, preview or lock is overtaken if its sender's last on one of its outputs has a higher `sequence`. If neither has a number, dates that are over
  100 ms apart do the same.
- A cancel by frame is overtaken by its sender's later booking of that frame. A booking is never overtaken.

Commands on different connections with neither a number nor a date have no order, unless each waits for the answer to the last.

A booking airs on its own frame, before or after the live takes around it. So it does not wait while a live take fetches
a [backlog](../docs/switching.md#warm-and-cold), nor does a live take wait for a booking's. Its client's other commands do wait for a near booking of a
cold camera, for a round trip to the venue.

Names mean what they did at the press, even if a reload in the last 30 s has swapped them. An undated command whose names a reload has swapped
within the last second gets an error. After that, they mean what they do when the desk reads them.

A command whose packets are lost holds up those behind it until the desk has sent it again, which takes at most half a second.
Once the desk has answered `unknown` for want of an answer, routers no longer take that command up, and nothing waits for it.

### A command that is held up

Every command has a **patience**: a second, or a period and a half if that is longer. One that the routers cannot take up within
that time of its press is refused as too late. So no take, preview, lock, booking or cancel undoes one that was pressed over a second later.

`patience_ms` gives a command up to a minute. Use it to load a long rundown, or to retry a booking after `unknown`. A live take
with `not_after` waits as long as that frame does.

| client | the press is dated | so this counts |
| --- | --- | --- |
| the console, `framelock take`, a program that sends `pressed_ms` or `pressed_frame` | by the client | all time since the press |
| an SW-P-08 panel, a program that does not | by the desk | all time since it reached the desk's machine, with a TLS handshake just before it |

`pressed_frame` is good only to a frame, so its patience runs from that frame's end, or from when the desk reads the command if that is sooner.

The desk looks at its connections every 20 ms, and dates a command from the last look that did not find its first bytes. If it came in
one packet and nothing else waits on its connection, that packet's time counts instead. So if a desk is stopped for 5 s, an undated take
from the last moment is obeyed if it is alone on its connection. Otherwise it is refused with the older ones: press again.

An undated command that the network holds up whole looks like a fresh one, and is obeyed. Date every command that you can.

## Why pings do not date a command

An undated command that the network holds up is still obeyed. Pings on a WebSocket were thought through again, and not built.

Take two clients that have answered every ping so far. The first stops reading for 3 s, and then sends a fresh take, as any program does that sleeps or waits for a key. The second sends a take at once, and a
relay holds it, and the pongs behind it, for 3 s. In both cases the desk sees its pings acknowledged by TCP, no pong for 3 s, the take, and then the pongs. So a rule that refuses the second refuses the first,
which follows the manual and has done nothing wrong. Only a date from the client tells them apart.

TCP's own acknowledgements would show an outage that no relay hides. That would narrow the gap, and has not been tried.
