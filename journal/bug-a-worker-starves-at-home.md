# A worker starved on its home core

**Found by** the test of the data path, and the test of shedding, each within ten minutes of [home cores](home-cores.md). It was in no release.

**How it showed.** Another real-time thread kept to a gateway worker's core for 0.3 to 0.8 s at a time, with five cores idle. That cost 108 to 210 repeats, where a floating worker lost none.

**Cause.** A worker left its home only in its own turn, which it could not get. We had thought only of neighbours that give way every 3 ms, as our own do.

**Fix.** Each worker has a guard thread, which sleeps on a timer that the worker keeps putting off. If a turn is 3 ms overdue, and the worker is ready but using no processor time, the guard gives it the other cores.
The control thread could not do that, since it may be the one in the way. The script then had no repeat in two runs, against 206 without the guard. One of the two had late answers, while another such script ran beside it.

The same test found that `taskset -a` to a worker's own home was undone when it next left. The guard's cores now show what was done to the process.

**Cost.** A thread and two descriptors for each worker. A packet that comes between timers can still wait about 12 ms for the guard.

**Test.** `LiveHomeCore.IsLeftWhileAnotherThreadHoldsIt`. The `taskset` case was checked by its script alone.
