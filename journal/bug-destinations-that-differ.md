# Destinations that were not sent, sent other packets, or were off and shown on air

**Found by** the tests of the connectors and of the console.

| it showed as | cause | fix | test |
| --- | --- | --- | --- |
| Of two sources for one group, only the last was sent | A stream was known by its addresses alone, in RTP out and in NMOS's rules | And by its `from` | `LiveDestinations.TwoSources*`, `NmosDestinations.TwoSources*` |
| A JPEG destination that was added on air had other sequence numbers | It began from its first frame's count of packets | It takes the numbers and waiting frames of another of its level | `LiveDestinations.OneThatIsAdded*` |
| An output whose sender was switched off read as on air | Only faults of sending were judged | It is off air once every destination is off | `console-truth` |

**Cost.** One more metric for each destination.
