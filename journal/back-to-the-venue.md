# Back to the venue

A venue's crew needs the programme, a mix-minus, talkback and tally. A venue may be behind NAT, with no open port, and its
machines are the least trusted in the show.

## A return is a delivery

A receiver at a venue is the same program as one in a hub, with a key of its own. So merging, resends, the standby, twins, RTP
and the drill's judge all came with it. An output gained a `deliver` of its own, so that a venue gets one output and not a whole
production. A return inside the gateway was not built: it would have put the key that sends cameras and the key that sees the
programme in one bundle, and given the gateway a second media plane.

What did not come for free was all that took a receiver to have viewers, or a venue to have only gateways:

| assumption | would have caused | now |
| --- | --- | --- |
| an output's state is that of its worst receiver | a venue's cut line shows the world feed as off air | a venue speaks only for an output that goes nowhere else |
| `repeats` means that viewers saw them | incidents that say "hit air" | `return_gaps` |
| every node at a venue takes its cameras | `check` lists cameras' ports at the receiver, and the receiver refuses a file that drops a camera | only gateways do |

## Through NAT

Until now all media went from a venue to a hub, so only control needed a way back. A router sent an output to the receiver's control
port plus one plus the worker's number. Through a NAT that is wrong twice: outside ports are not in a row, and a worker's socket
has sent nothing, so it has no outside port at all.

| option | verdict |
| --- | --- |
| Send returns to the control socket, which is open already | No. Media would wait behind the control thread, and takes behind media. |
| Ask for forwarded ports | It works with `address`, but a venue on a mobile network cannot. |
| Each worker sends keepalives, and the router answers where they came from | Built. |

A NAT may filter by the far port too, and the receiver does not know which of a router's workers has its output, so it calls
them all. A keepalive is about 90 bytes, ten times a second for each pair of workers and path. That is far more often than a NAT forgets.
The pace is for a NAT that *moves* a port: with every path moved at once, the simulated return is back within 0.3 s, and with one
path at a time it loses no frame. Workers only report what they hear. The control thread puts the addresses in the routes that it
lays anyway, so sending a packet costs nothing more.

## Who works out tally

| option | for | against |
| --- | --- | --- |
| A desk, which sends each gateway its lamps | the desk has the views; a venue learns only its lamps | a show with one desk goes dark while it restarts, with cameras on air |
| Routers send each gateway the whole view | the desk's code as it is | a venue sees every cut, and operators' names |
| Routers send each gateway its share of the crosspoints | three sources; a booked cut lights on its frame, by the gateway's clock | a second kind of watcher |

The third was built, and the others were not tried. No one router can give a lamp's state, since a cascade's productions share no schedule. So
the gateway joins their shares, with the function that desks now use too. It follows a cascade frame by frame, and not by what each
output shows now: the productions have different delays, so a camera stays on air downstream after the feed has left it.

A desk keeps its lamps as they were when a production is not live. A gateway puts them out, because its usual trouble is a
cut line, and then the camera's pictures are not arriving either. A report's age counts from the request, by the gateway's own clock, so one that was held up cannot pass for fresh.

Twin gateways have no link, and share their lamps. One that is cut off would say "dark" for as long as the other said
"red". So a twin in doubt says it once, and the other's next refresh, within 0.2 s, mends it. That blink [remains](bug-tally-in-doubt.md).

## Fallbacks by venue, and for a sound

`"*/wide"` is worked out when the file is read, into a list for each venue, so the schedule knows nothing of it.

A dead sound is broken away to a spare, and stays there until its level is taken. Ending that at the next cut of the picture would suit a
camera's microphone, but a dead venue mix would then cost a second of silence at every cut.

The first version went wrong when a whole venue died. The picture fell back, and its sound followed it to a healthy camera. But the level had
then been silent for a second, so it was at once broken away from that healthy sound. A level that follows changes its sound without a cut of its own, so the wait now starts again with each sound.

## Runs

`drills/returns.toml` is `hard-day` with sound, four returns to three venues, and one of a venue's twin receivers killed.

| run | result |
| --- | --- |
| simulated at 0.5 Mbit/s, seeds 1 to 64 | all passed |
| one hub under `random_faults`, with twin gateways and twin receivers at a venue, 120 seeds | all passed |
| live at 10 Mbit/s, on 8 cores | passed: 109,657 pictures, and no repeat outside the power cut. The venues played out 301 to 310 ms after capture |
| `drills/cascade.toml`, which returns one output: 24 seeds simulated, and once live | all passed |
| `tests/namespaces`: Linux's NAT, IPv4 and IPv6, moved to other ports three times | each cut showed on its frame behind the NAT. With media sent to the control port plus one, no picture ever came |
