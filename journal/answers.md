# One answer for each command, in bounded memory

## The problem

A command goes to three routers on four paths, is retried by the desk, and may be retried by its client through another
desk after a crash. Every copy must get the first answer. But the answers are part of the state, which is sent whole to
a router that rejoins, so they cannot be kept for ever.

## Forgetting safely

A table of each sender's last sequence number, as in Raft's client sessions, is smaller, but allows one command in
flight for each sender. In a burst an operator has many, and they pass each other. So the state keeps each answer,
and one number: the frame from which it remembers every press. A command that is older and not in the table is
`unknown`, and is never carried out. Age, a full table and a cold start all just raise that number.

That makes the press's frame a matter of safety, and three cases followed from it.

- **A press in the future** cannot be refused, since the refusal would have to be kept until that frame. It is `unknown`,
  and leaves no trace.
- **The press is counted in frames leaving the router**, not frames being captured. Capture runs a delay ahead of the
  ticks, so a press just before a power cut would have seemed later than the first tick after it.
- **A take never lands before its press.** The schedule's simulator found the need (`storm`, seed 333722): with clocks a
  little apart, a take landed before the frame of its press, aired, and was on no disk at a power cut. Its retry then
  looked new, and was refused although it had been on air.

The whole-show simulator found a fourth, in 3 of 1,500 runs. A desk refused a retry by itself, because a reload had
removed the output since the first try was acknowledged. A desk now says `unknown` to any numbered command that it will
not send.

## A number used twice

A panel that restarts counts from 1 again. Giving it the old answer would acknowledge a cut that never happens. So an
answer is kept with a hash of what was asked, and a different command under the same number is refused. The hash leaves
out the range of frames, which each desk works out from its own clock.

## The as-run log is not in the state

That would have made it survive anything that the schedule survives, at no cost in code. But a three-hour match at 400
switches a minute is 72,000 cuts, some megabytes that every rejoin would have to carry across the internet before the
router could vote. Each router keeps its own log, and a desk merges the three.

The price showed in the 48-hour simulation, whose random faults empty a disk every half hour or so: once all three disks
had been replaced in turn, the start of the log was gone. The manual says so. A new disk could fetch the log from its
peers with the query that desks use. That is not built.
