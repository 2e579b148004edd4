# NMOS

A plant's control system finds equipment by IS-04 and connects it by IS-05. Before this, a stream's address could be changed only
by editing the show file. The code is in `src/nmos`, and the manual is [docs/nmos.md](../docs/nmos.md).

## A connection is laid over the show

RTP in and out already follow a reload with no break in the streams that did not change. So NMOS has no way of its own into
them. It makes a copy of the show with the connected addresses, and hands them that. They gained one thing, a stream that is
switched off. The rule against two streams on one address is the function that the show file's reader calls.

Two other ways were weighed, and not built:

| way | against it |
| --- | --- |
| Write the connection into the show file | Every node reads that file, a service may not write it, and an engineer's next copy would undo the connection. |
| Keep connections in the schedule | A gateway has no part in one, and must listen in the right place before it has heard from any router. |

Copying the show costs little. On a receiver with 300 senders, on a busy machine, two single activations were answered in 33 and 22 ms,
with their writes to disk, and one bulk request for all 300 in 65 ms.

## Twins

The two legs of a sender leave two processes, and IS-05 wants one sender with two legs. One sender for each leg would leave
a control system with no SDP file for the pair. Passing each PATCH on to the twin would need a queue for the time that it is down,
and a place in its `accept`. So each twin reads the other's record, which is the text that it keeps on disk, and keeps the later
connection of each stream. An activation is always stamped after the one that it replaces, so their clocks need not agree.
A twin that takes a change has the other [ask at once](bug-nmos-record.md).

## What was wrong at first

- A connection was forgotten whenever the file changed any leg of its stream, and at a reload whenever it changed the format.
  Taking out a twin that is away, as the manual advises, would have sent the survivor back to the file's address on air. Now each leg is
  kept on its own, and a reload goes through the same record as a restart.
- Scheduled activations were looked for every 10 ms. In each of three runs, IS-05-01 warned that one after a delay came late. They now have a timer.
- The path at which a twin reads the record answered 404. The tests of the logic passed, since they handed the record over directly. The live test found it.

## AMWA's suites

They are from AMWA-TV/nmos-testing at 264fb7a, and were run by hand in a network namespace with only loopback. The gateway had
interlaced JPEG XS on two legs, raw video, sound and data. The receiver sent the same four on one leg, and the twins JPEG XS, sound
and data on two. No router ran, so no media flowed: `LiveNmos` is the test that a real stream moves.

| suite | node | passed | failed | warned | not implemented | could not test | disabled, manual or not applicable |
| --- | --- | --- | --- | --- | --- | --- | --- |
| IS-04-01 | gateway | 29 | 0 | 0 | 6 | 10 | 29 |
| IS-04-01 | receiver | 29 | 0 | 0 | 2 | 14 | 29 |
| IS-04-01 | twins | 29 | 0 | 0 | 2 | 14 | 29 |
| IS-05-01 | gateway | 36 | 0 | 0 | 0 | 26 | 19 |
| IS-05-01 | receiver | 38 | 0 | 0 | 0 | 23 | 20 |
| IS-05-01 | twins | 38 | 0 | 0 | 0 | 23 | 20 |
| IS-05-02 | gateway | 39 | 0 | 0 | 0 | 17 | 17 |
| IS-05-02 | receiver | 44 | 0 | 0 | 0 | 12 | 17 |
| IS-05-02 | twins | 44 | 0 | 0 | 0 | 12 | 17 |
| BCP-006-01-01 | gateway | 15 | 0 | 1 | 0 | 7 | 10 |
| BCP-006-01-01 | receiver | 18 | 0 | 1 | 0 | 4 | 10 |
| BCP-006-01-01 | twins | 18 | 0 | 1 | 0 | 4 | 10 |

A gateway has no senders and a receiver no inputs, so each suite's tests of the other kind report that they could not test.
Counting a test that either passes, they have 39, 61, 56 and 21 passes, in the order of the table.

- DNS-SD was off, which disables the tests of discovery, heartbeats and failing over between registries. The nodes registered with the suite's
  own mock registry, run as a separate process, and the suite read it back. `NmosRegistration` tests heartbeats and restarts.
- SDPoker was not installed, so the test that calls it was disabled. So were those of TLS and authorization.
- The suite sends `Origin` with every request, so the nodes had `accept = ["127.0.0.1"]`. Without it, every PATCH was answered 403.
- It points every stream at one group, so each had a port of its own in the show file.
- BCP-006-01-01 warns that no JPEG XS profile is stated. The fabric carries any, so stating one would be untrue.
- IS-04-01 reports as not implemented the deprecated `target` of an input, and optional tags, preferences and switch ports.

The two fuzzers found nothing under ASan and UBSan, in 389,512 SDP files and 93,993 runs of requests.
