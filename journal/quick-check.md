# A check before each merge

## The problem

`.ci/run` takes 35 minutes or more and needs the machine to itself, so changes were merged with only their own folder's tests.

## What was chosen

`.ci/quick` builds the optimised tree, lints with clang-tidy on changed files only, and runs the tests that have no deadline, the cases on real
processes and the demo drill. It leaves out the sanitizers, fuzzers and mutants, the browser tests and the other drills.

The 331 cases take about 16 s each and a fifth of a core, so in lanes of two cores they alone would take over five minutes. `tests/run.py --crowded` runs two to a core, unpinned.

| on 5.0.0, while compilers filled the machine | took | result |
| --- | --- | --- |
| the tests with no deadline, but the mutants | 159 s | 3,097 passed |
| the cases, crowded | 171 s | 303 passed, 16 failed, 12 skipped |

So the crowded cases need an idle machine, as the live block does. `.ci/run` does not crowd them.

## What it would have missed

The first whole live block after 6.0.0's first merges had two faults of the product. One was in a case, which the quick check runs. The other was in `Desk.Api`, which it does not.

## A host that stalls

That same block ran while the host took 4 to 15% of the machine. A real-time thread on one core saw 8 to 98 stops of over 12 ms in each 10 s, and the first drills met stops of 330 ms.
25 tests failed then that passed minutes later, when the thread saw none: 11 drills, and 14 others that ask for particular frames. One of them, `LiveNamespaces`, hung until its time limit.
So read `st` in `top` before you trace a failed live test. No limit was changed for this.
