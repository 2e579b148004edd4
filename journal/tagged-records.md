# Records and messages that can gain a field

## The problem
`wire/codec.h` wrote a struct's members one after another, with no tags. A new member was therefore a new store format and a new wire
version, with a migration and a restart of every node. So fixes hid their data instead. At `d0140889`, wind-backs were counted in bit 48 of
`commands`, `unsure_from` lived in a sequence number, and ten hashed phrases posed as productions in the store. The agreed show adds seats,
tickets, versions and row numbers to what is stored, so this had to come first.

## Options
| | for | against |
| --- | --- | --- |
| A. `.proto` files and `protoc` | The schema is a file that any language can read | Generated classes are no value types to compute with, so each of well over a hundred structs needs a twin and two conversions. The same list of fields then stands four times, and a forgotten line loses data in silence. Not built |
| B. Protobuf's wire format, by protozero, with the struct as the schema | Every caller of `encode` and `decode` stays as it is. `protoc` reads the bytes | A member's place is its number, so a reordering is a change of format that only fixtures catch |
| C. A version number in each struct | Smallest bytes | An older reader cannot skip what it does not know, so there is no upgrade on air. Not built |

B is chosen. `Codec.TheFormatIsProtobuf` holds its bytes to what `protoc` 3.21 makes of the same value.

**A missing field is zero, as in proto3.** The first idea was that it should keep the member's initialiser, which would also let a writer leave out
`kForever` and `kNoBallot`. But then an edit to an initialiser changes what old bytes mean, with nothing to show it.

## What stays untagged
The old codec is now `wire/packed.h`. Key derivation and commands' fingerprints hash packed bytes, so released bundles and retries across an upgrade
still match. Media's small packets are sized to the byte. Released formats are read with it, in `src/migration/`.

**Wrong guess: that the control packet's framing could be tagged too.** A fragment's overhead went from 96 to 112 bytes, and three tests failed: two
half-size messages no longer shared a packet, an 8 MB message over a lossy path missed its 3 s, and a receiver whose port was a tenth short repeated
73 frames where 59 are allowed. With packed framing around tagged probes and messages, all three pass. Framing has no need to grow.

## What it costs
A quiet production's report went from under 150 bytes to 182. Most of the rise is tags on the six incarnations of its two rosters. The test's limit went from 150 to 190, and must go back when seats replace rosters.

`kestrel` ran for 25 s on a 32-core AMD EPYC, in turn with `d0140889`. The new build was `24af2a94`, which also has expiring commands, the work on long bursts and the
tables of sources. That machine stalled 379 to 595 times in each run, and **all six runs failed**, so they show only that the cores are alike.

| build | cores of nodes | repeats outside stalls |
| --- | --- | --- |
| `d0140889` | 14.4, 16.4, 16.1 | 0, 118, 12 |
| `24af2a94` | 14.7, 16.0, 16.0 | 0, 14, 73 |

In the first run of each, one output was not on air after 22 s. The second of the new build also failed the check of steady playout, which is not traced.

## Traps
- **No bytes are a valid message.** The desk took a failure to decode for "this node did not answer", so a dead node read as up.
  `Views.AreLiveOnlyWhileTheScheduleRuns` and `Desk.Api` caught it. Nor does a cut between two fields show, so every stored record has a checksum, and
  every message is authenticated.
- **An empty item takes two bytes,** and a `JudgedCommand` takes hundreds in memory. A reader stops at 256 MiB of items.
- **An unknown choice of a variant is refused,** and not skipped, since it would otherwise read as the first choice: an unknown command as a take.
- **Skipping is not agreeing.** A router that skips a field of a batch computes another state. A later release must use such a field only once all
  three routers know it. If it does not, their checksums differ.

## Format 4
Stored ticks are replayed, so the state machine of `d0140889` is part of its format, and is frozen in `migration/format4/`. Formats 1 to 3 are brought
to those structs, and one file, `to_present.cpp`, follows today's. `rich-show-d0140889` was written by the released program before anything changed.
While the two machines were still meant to be the same, every slot of the machine's tests and of 300 storms was put through both: 73,301 slots, and no state differed.
