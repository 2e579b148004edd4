# An upgrade on air, and back

This work was [set aside](set-aside.md), and is not in the product. Its code is at commit 3e4e8d29.

**Problem.** A node dropped every packet of another wire version, so each release said "Stop every node". Fifty productions on three continents have no moment for that.
Each change of the schedule's rules also left a frozen copy of the state machine in `migration/`, which has three. `drills/upgrade.toml` restarted one and the same program, so it proved nothing of this.

**Choice.** A release speaks its own protocol and the one before, and the show's version says which is in use. protocols.md has the rules.

| question | chosen | instead of | why |
| --- | --- | --- | --- |
| Who says which protocol is in use? | The signed version | Each link, by what both ends speak | Three routers must change a rule on one tick, and two replicas their bytes on one frame. `Adopt` already names both. And nothing that a link agrees could be taken back. |
| Where does a rule read it? | The schedule's state | The show | A stored tick is then replayed by its own rules. The flag `is_final` did this for one rule. It had the same place and the same bytes as protocol 1, so the number replaced it. |
| Who knows each node's release? | Its status | Its probes | Nodes do not all have links to each other, and a desk already asks every one. A node that goes back just after the check stops, as any too old one does. |
| What does a running node do with a protocol that it lacks? | Saves the version, and stops | Stays on its old one, under `show_refused` | It cannot know what it would misread. A router may meet the `Adopt` first, so it treats that as a batch that does not decode. |
| How does a signature hold over the bytes as sent? | The codec keeps unknown fields, and writes them back | Keeping the sent bytes beside the struct | Files are copied and edited in many places, and the bytes would go stale. Fields are written in order and new ones come last, so the bytes come out the same. It holds only in the structs that have `UnknownFields`. |
| What guards a message? | A line of bytes for each member, under its name | One sample of each message | With one sample, a `bool` put between two others reads back to the same bytes. Names come from `__PRETTY_FUNCTION__`, since Boost 1.81 has none. |

Only the chosen designs were built.

## The proof

The second program is this one with seven `.cpp` files edited, as a mutant is. It took 27 s of one core to build. Under protocol 2 its commands and answers begin with a byte that no old node reads, an output's list of layers is inverted,
and a live take lands on an even frame. From its first start it also signs a field that the old one does not know.

`tests/drills/next-release.toml` has twin gateways, twin receivers, three routers and a desk, with 600 switches a minute. In 92 s it makes 25 restarts. All ran on four cores of a machine whose load was about 40.

| run | result |
| --- | --- |
| The first | The new program crashed. Its objects came from two compilers, which lay out a lambda's captures differently. |
| The second | 3,652 repeats, from the very frame of the finish. The edit had missed a second reader of the list, `is_leased_with`. So the drill finds an ordinary slip. |
| The next ten | None had a repeat in its 27,678 pictures, or a cut that moved. Nine passed. In one, 9 of 850 answers came over 200 ms late, all within 1.3 s in which no router or desk restarted. The load was then about 100, and a program was being linked on the same disk. That is the likely cause, but was not proved. |
| One more, with all of 6.0.0 merged | Passed. |
| The media change ignores the protocol | Fails at 1.4 s, with 482 repeats in 23 s. |
| The rule ignores it | Fails in 23 s, with a wrong camera on air and 150 repeats. |
| The message ignores it | **Passed** its first 23 s, since the old routers' answers hid the new one's. The whole drill fails, with 69 switches unknown. The desk now goes back last too, so that each release's desk meets three routers of the other. That run also had a frame handed on 13 ms late, as two drills started on the same four cores. |

By hand, on 15 nodes: with an old gateway paused, `--finish` was refused. `--without` finished it, and the gateway stopped with its reason when it woke.

## Not done

- A desk that restarts takes no switch for about a second: 11 of 825 in the simulator, over three restarts. The drill excuses those, and no frame.
- Twin gateways have no common frame at which to change a camera's bytes. The page says to give the new form another `Grain::version`, which no test does.
- The second program is a pretence. The first real test is the release after 6.0.0.
- The three frozen state machines stay, for stores of 5.0.0 and before.
