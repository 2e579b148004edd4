# Trusting the schedule's simulator

The simulator passed 10,000 seeds almost as soon as it was written. That says nothing until it is seen to fail.

## Three kinds of run
A network with realistic delays hardly ever reaches the orders of events that break consensus, and an adversary with
no delays cannot say whether a frame was in time. So there are both, over one cluster and one checker. A **storm**
draws its own mix of faults, and may deliver any old report to any process in a seat. Most storms run at 1 to 4 frames
a second, where a ceiling is a tick or two ahead and so is often reached. A **match** has true delays, threads up to
2 ms late and one fault. A **story** is scripted.

## Mutants
Each rule is taken out by a patch to the source, so the product has no switches for breaking it. Eighteen are the
ways in which two earlier models of the protocol were broken, and five are rules that timing and airing added. `no-lock` and
`good-too-soon` are assumptions about disks, so they patch the simulator. The real lock has a test of its own.

| mutant | first caught by | invariant |
| --- | --- | --- |
| accepts-after-giving-up | storm 56 | agreement |
| any-replies | story 1 | durability |
| closes-early | storm 532 | agreement |
| counted-generation | story 2 | durability |
| decides-on-two-give-ups | storm 12 | agreement |
| equal-number | story 0 | agreement |
| good-too-soon | story 4 | durability |
| grants-by-one-clock | storm 31 | progress |
| hasty-after-lead-rises | match 7 | timing |
| ignores-a-later-promise | storm 136 | agreement |
| ignores-floors | story 3 | progress |
| latest-first-tick | storm 19 | progress |
| never-gives-up | match 3 | timing |
| no-ceiling | story 1 | agreement |
| no-freeze | storm 675 | agreement |
| no-lock | storm 1214 | durability |
| one-disk | storm 25 | durability |
| one-give-up-is-enough | storm 0 | agreement |
| own-first-tick | storm 86 | agreement |
| own-grants | story 3 | agreement |
| refuses-after-cold-start | storm 348 | honest answers |
| strict-empty | storm 95 | progress |
| unsaved-roster | story 1 | durability |

What they taught:
- 40,000 storms missed `own-grants` and `counted-generation`, and so did the first stories written for them. In those
  stories the measured delay was zero, so the first router to be polled gave up on every other's slot, and no other batch
  was ever chosen. And losing one router's ledgers lost its headers too, so the abandoned cold start never began.
- Three mutants that should break safety were first caught for stalling, which could have been an accident of the patch.
  Each must now break the invariant that its rule protects. `good-too-soon` then took 13,092 storms, so it has a story.
- `any-replies` is unsafe only together with `unsaved-roster`, as far as 10,000 storms show. The model defines it so too.

## A million storms
Seeds 0 to 999,999 pass, with 20,000 matches and 10,000 stories: 29.6 million answers, 9.1 million joins and 0.9 million
freezes. A storm takes about 3 ms. In the matches, the worst tick was sealed 14.3 ms before its frame was due, the
latest answer came 76 ms after, and the slowest router voted again 1.15 s after its fault ended. In 1,000 matches
inside one hub those were 21.5 ms, none late, and 0.6 s.

Three seeds failed on the way. 333722 was a fault in the product (see [schedule.md](schedule.md)), and the sweep began
again after its fix. In 149374 and 712942 the simulator left a seat with no router at all. After the second of those
was put right, only its block of 10,000 was run again.
