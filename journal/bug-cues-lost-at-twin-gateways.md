# The second twin dropped every cue

**Found by** the media test. The first gateway had lost its feed, and the inserter then restarted. 0 of 15 cues aired.

**Cause.** The second gateway remembered the first's SSRC for ever, so the new one seemed another source. It could lead only after a second
of one run, and each rare cue began a new run.

**Fix.** An SSRC that both had is taken for the same source, whatever this gateway hears next. And for data, that second is counted from
the first packet that the twin has not reported. Twins with an inserter each still lose the cues that begin in it, since a cue cannot wait
for the twin's word.

**Test.** `TwinGateways.TheSecondSendsEveryCueOfAnInserterThatRestartsWhileTheFirstHasNoFeed` and
`TwinGateways.TheSecondTakesOverRareCuesFromAnInserterOfItsOwn`.

**Cost.** None measured.
