# Incidents invented outages

| how it showed | cause | fix |
| --- | --- | --- |
| "Routers down", naming healthy ones, at 1,084 frames. Or "No link", after two nodes were frozen. | A node that wakes has heard nobody for as long as it slept, and dated its complaints back. | A witness that finds over 1.5 s between two looks ends what it had said of others. What it says next is dated from its waking, and counts only if it lasts 3 s. |
| The same, in the cost. | Frames were worked out from the time whenever two routers were missed, though the receiver was there and had counted none. | They are worked out only if a receiver was down or restarted, or the routers say themselves that they were down. While the incident stands, the rest is "perhaps". |
| Routers that restarted in turn were "The show was stopped". | A router knows its death only to a pulse, and each outage was stretched to a second, so they overlapped. | Outages are shared if they overlap even at their shortest, or if a receiver lacked that output just then. |
| A cut fibre cost "nothing on air", beside full paths that cost 1,864 frames. | Only a slow path could be a rival cause of full ones. | So can one that is down. |
| A planned move gave two "A router has not joined". | Each newcomer raises that until it votes. | It is no incident unless it lasts 10 s, or has an effect. |

**Where to distrust the sleeper.** The link's alarm could have left out the time asleep. But paths and slow routers are told by other code with the same flaw, and the witness sees them all.
The rule on costs is needed as well, since facts from earlier releases are kept for 30 days.

**Not stretching at all** was the first thought for restarts. It loses a power cut that is over within a second, which does cost several seconds of air.

**A bug of this mend.** A host's stall gave a few repeats two seconds before a hub was stopped. Repeats that are so close are one fact, which then began before the outage, and became an incident of its own with all the frames.
The estimate had hidden that, by counting them twice. Repeats that nothing else explains now go to an outage that began when their count says that an unbroken run would have, if that is within 5 s of the first. The incident is dated from that first repeat.

**Three tests had no receiver's count** beside two dead routers or a frozen hub, which cannot happen. They now have one, or a dead receiver.
