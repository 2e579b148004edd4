# A forced file aired half of a salvo

**Found by** an earlier tester, who left no script.

**How it showed.** A salvo was booked, and a forced file removed one of its outputs or cameras. The other output still cut.

**Cause.** Each output was swept by itself.

**Fix.** `Adopt` and `Review` report the takes that lost a cut, and the machine removes their other cuts. A follower that only went along breaks no take. Ticks of format 5 are replayed without that step.

**Test.** `Adopting.CallsOffAllOfASalvo*`.

**Cost.** A forced file ends more.
