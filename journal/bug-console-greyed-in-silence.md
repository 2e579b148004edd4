# A tap on a greyed Cancel, Fire or Edit said nothing

**Found by** the console test.

**Cause.** They were `disabled`, and so got no click, as [tiles once were](bug-console-greyed-tap.md).

**Fix.** They only look greyed, and a press puts the reason in the amber bar. So does Book, beside Fire.

**Test.** "a tap on a greyed Edit" in `tests/node/console-choices.test.js`. **Cost.** None.
