# Where CI's time went

## The problem

`.ci/run` took 49 minutes on 32 cores. It ran nine `make` targets in turn, and for about half of that time one live test had
the whole machine. It kept no log or timing. `make known-bugs` could not fail, since a script's crash counted as a skip.

## What was chosen

Three stages, each of which can fill the machine: all builds beside the linters, one pool of every build's tests that have no deadline, and the live
tests in lanes. `tests/run.py` asks CTest for each build's tests, and writes them out as one CTest project for each block.
So the CMake files say only what a test is, and plain `ctest` still runs a live one alone.

| option | figures | verdict |
| --- | --- | --- |
| a faster linker | GNU ld took 1.1 s for the slowest program, and under 1 s for most | nothing to gain |
| precompiled headers in the instrumented builds | 14 random files under ASan: 81 s of CPU without, 67 s with. That is a second a file, or under a minute of a cold run | left out. CMake's header differs in each clone, so in a trial with three clones ccache never found an object again. That would make every run cold |
| a larger ccache | The optimised build takes 0.06 GB of it. With the ASan build and eight checkouts' changes it held 0.8 GB | the default of 5 GB is enough |
| not building `whole_show`, `schedule_sim` and the fuzzers' objects under TSan, nor the last under ASan | 97 files fewer. The ASan build still takes 96 core-minutes for 735 | done |
| leaving `interop` out of the sanitizers' builds too | 10 files each | not done, since a test added there would silently miss the sanitizers |
| each mutant a test | the slowest took 63 s on a busy machine | done |
| make's job server for all four builds | Debian 12's Ninja and CTest cannot join it | each job has a fifth of the memory instead, and the kernel shares out the cores |

## clang-tidy

It cost more than any two builds. Its profile showed 16 s a file in matching checks, for a source file and for a test alike. Nearly all of that was
in system headers, whose findings it then throws away. `.ci/own_code_only.cpp` is a plugin that limits the matching to our own declarations.

| CPU, on a busy machine | before | with the plugin |
| --- | --- | --- |
| `tests/drill/judge_switches_test.cpp` | 22 s | 6 s |
| `src/router/needs.cpp`, where the static analyzer also runs | 32 s | 18 s |

To see whether it hides anything, 11 random files were linted with nearly every check of five families on. Both ways gave the same 5,563 findings. A file of planted faults
lost 2 of its 27, both of `bugprone-forward-declaration-namespace`, which compares our names with the system's. So a file that declares a class and never uses it
is linted in full, and then all 27 were found. A finding that lies inside a system template, with only a note in our code, would still be missed. None of those files had one.

## Lanes

A lane is 8 cores by CTest's `PROCESSOR_AFFINITY`, and a network namespace. `LiveLipSync` and `LiveTwinGateways` bind wildcards on fixed
ports, so addresses of their own were not enough. A drill has 16 cores, because on fewer its nodes keep no core for the disk, and it would be another workload.
The emulator deals its work out alike on 16 cores and on 32 up to 200 ports, and these drills have 77 at most.
[Drills once stalled each other](bug-drills-stall-each-other.md), but those were not pinned, and each put a watcher on every core.

The trial ran the 126 live tests of `d0140889`, with the known bugs, on 16 cores of a machine at a load of 50 to 75.

| run, in order | failed | took |
| --- | --- | --- |
| lanes | 0 | 680 s |
| alone, as before | 0 | 1,110 s |
| lanes | 1 | 725 s |

The failure was `LiveIndependent`, with no stall measured, and it was the product's. A desk that had restarted answered `unknown` to the retry of a command that had been refused for reusing a number.

On 16 cores drills have only one lane. So the 14 were also tried two at a time on 8 cores each, which is harsher than their real lanes.

| drills, in alternate runs | failed | took |
| --- | --- | --- |
| two at a time | 0, 0, 0 | 88, 88, 87 s |
| alone, on 16 cores | 0, 0 | 174, 170 s |

That is 1 failure in 294 in lanes, and none in 154 alone. It is too few runs to tell rates of under 1% apart, and a busy machine stalls less than an [idle one](bug-sleeping-cores.md).

## The first whole run

It had cold caches and no plugin, and until halfway through its pool it shared the machine with other builds, at a load of 100 to 200. So only the live block's time is a fair one.

| stage | took | result |
| --- | --- | --- |
| builds and linters | 2,013 s | Prettier found two files |
| the pool, 6,575 tests | 1,053 s | none failed. Their times add up to 303 minutes under ASan, 111 under TSan, 59 optimised and 8 of fuzzers |
| the live block, 159 tests | 521 s | none failed |

**The aim of 20 minutes warm and 30 cold is probably missed, by about 5 each.** That is an estimate, since no run has been timed on a free machine.

**Wrong guess.** That the pool would take 5 minutes. The simulators are about 17 times slower under ASan than optimised, and they are now the bottleneck.

| tried on `schedule_sim storm 200`, under ASan | CPU |
| --- | --- |
| as it is | 17.1, 17.3, 16.9 s |
| `malloc_context_size=2` | 16.4 s |
| `quarantine_size_mb=16` | 18.3 s |
| `allocator_release_to_os_interval_ms=-1` | 17.2 s |
| `-O2` | 13.9, 13.6 s. What it adds to the build was not measured, so it was not adopted |

Under TSan the slowest tests are those of `tests/fabric`, at up to 260 s each. They are simulations, like the two folders that TSan leaves out. They stay, since leaving them out drops a check.

**Not explained.** In the first four drills, which began as the pool ended, stalls excused 112 to 167 frames each. In the next three they excused 2 to 18, and then none.
All ran two at a time, so the lanes alone are not the cause.
