# Retries and reused numbers got the wrong answer

**Found by** the tests of clients and storage, and the record of clients under faults.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| Another range under a used number got `ack` with the first frame, and cut nothing. | The fingerprint left out the range, since desks fill that in. | The desk fingerprints the client's own words first. Two different `pressed_frame`s are two commands. | `Names.AnotherRange*` |
| A retry of a named salvo was `refused` after a reload, though it had aired. | The fingerprint was of the salvo's cuts. | It is of its name. | `Names.ASalvo*` |
| A retry that named a camera which a reload had renamed got 400. | The desk read it by its present file. | A dated, numbered command is also read by the files that the desk has had since its press, for 30 s. | `api.test.js` |
| In a quiet show, a fresh take got `ack` with a frame 38 s old. | Answers were dropped only in a tick that held something. | An answer over 30 s older than a press is not its answer. | `Names.AnAnswerEnds*` |
| A cancel got `ack`, and a booking of that name aired. | It kept one match for each output. | It removes all. | `Cancels.RemoveEvery*` |
| Before a desk had its clock, every `unknown` had sequence 0, so the retries collided. | It answered before it numbered. | It numbers first, by the host's clock if need be. | `Names.ADeskWithNoClock*` |

Tidying in empty ticks would also end old answers, but it would make a quiet production write to its disks, and send views, for 30 s after each command.

**Cost.** A command and a kept answer each gain a few bytes. A client that changes `pressed_frame` or `patience_ms` between tries, against the manual, is now refused.
A desk that has restarted since [answers `unknown`](bug-retry-at-a-restarted-desk.md) to the old name.
