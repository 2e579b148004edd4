# Cues fired twice after a twin receiver was added on air

**Found by** the clients' test. The first receiver went on with one packet of data a frame, and its new twin sent four under other numbers. Merged, 20 of 20 cues came twice.

**Cause.** A stream learnt whether it had a twin only when it was made, and a reload keeps a stream whose own settings are the same. All else that
it fixes then is among those settings, or cannot change on air. But a destination for data that was added on air began its count of extra packets afresh.

**Fix.** A reload tells each stream of the twin. A new destination takes the count of its level's others, as one for pictures does.

**Test.** `LiveDestinations.DataHasTheSequenceNumbersOfATwinThatIsAddedOnAir` and `LiveDestinations.DataThatIsAddedOnAirHasTheSequenceNumbersOfTheRest`.

**Cost.** The data's sequence numbers jump once, as the twin is added.
