# A desk kept the numbers of a wrong clock that had booted first

**Found by** the test of the core.

**How it showed.** Someone pressed while the desk followed a router that was a day ahead. After the desk's next restart, takes were refused as overtaken for 31 s, and previews for a day.

**Cause.** A desk's numbers are microseconds that never go down, so they stayed a day ahead until the restart.

**Fix.** While its time is only a guess, a desk numbers under the `#` sender, as it does [with no time at all](bug-numbers-from-a-fast-host.md). Its numbers also follow a time that is put back by over a second.
The second alone would not do: the early press is `unknown`, and its retry would overtake every later command.

**Test.** `Names.OweNothingToAWrongClockThatBootedFirst`. **Cost.** None.
