# At 1 and 2 frames a second, dated takes were refused as too late

**Found by** the test of clients.

**Cause.** The command line took a frame that was rounded down, and subtracted a wait that was rounded up. The desk then counted the patience from the start of that frame.

**Fix.** Only whole periods of the wait come off. The patience runs from the end of the pressed frame, or from when the desk reads the take if that is sooner.

**Tests.** `SlowRate.*`, and "only whole periods" in `cli.test.js`.

**Cost.** A take that is held up may land up to a frame later than before, or two from the command line. At 1 frame a second, a press within the lead before a frame leaves still finds no frame within a second: `SlowRate.KnownBug*`.

**A bug of this mend,** found by the test of the desk: the command line's rounding and the desk's now add up, to two periods late. At one frame a second, 2 takes of 4 were obeyed 1.9 s after the press.
The mend stays, since before it every take was refused there. A fix needs a date finer than a frame. The case `take_is_late_at_one_frame_a_second` shows it.
