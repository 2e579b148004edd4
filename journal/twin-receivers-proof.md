# Twin receivers send only on proof

## The problem

A twin took the other for dead after three frames without a note, and then repeated and numbered as it liked. With 70% loss on
one twin's link, three notes in a row go missing several times a second. The sick twin then repeated an old picture under the
healthy one's sequence numbers, and its note that it was alone silenced the healthy one. A longer timer only moves the loss at which that happens.

Three more faults had the same root, which is that a twin sent what it had no way to know was the other's:
a new twin sent black beside the other's repeats, each twin played whichever router's still came first, and a twin that
had missed a frame of sound faded in where the other did not.

## The rules

Everything that lets frame `f` go is a message about frame `f`, from the twin or from both replicas. So a late or doubled message
permits nothing, and nothing has to tell a restart from a delay. Two things are assumed: a process does not restart within the few
milliseconds between its word and that frame's playout, and a camera's frame is the same at both replicas.

A twin carries four values from frame to frame (`TwinMemory`). For repeats, it keeps the frame up to which it knows that the other
holds no newer picture. If both repeat, each knows that its picture is at least as new as the other's, so they are the same.

## Options

Only the chosen one was built. The others fell to reasoning.

| question | option | why not, or why |
| --- | --- | --- |
| Sequence numbers | A fixed count of packets a frame, so that nothing is carried | JPEG has no bound that a show states, and JPEG XS changes size at a cut or a still. Raw video does it this way. |
| | A count that the twins pass on | Chosen. A twin that has lost it needs the other or a fence, and that is why there is a fence at all. |
| What is repeated | Both markers, and an unbroken run of them | One lost marker would silence a survivor for the rest of a dark spell. |
| | The replica's word names its last picture | Chosen. Any one frame's words mend the knowledge. |
| The fence | A range of frames in the schedule | It would outlast a dead replica. But it needs a new stored format, rules against leases and cold starts, and a schedule that is running. |
| | Each replica's word, with each frame | Chosen. Nothing is stored or promised ahead, and timers may choose whom to fence, since any choice is safe. With a replica down there is no fence, and the manual lists the gaps. |
| Stills that differ | Every picture waits for both replicas | A dead twin and a dead replica would stop the output. |
| | Replicas mark the frames that may differ | Chosen: stills, and the first frame of a cut in sound. |

Fencing only a twin whose link is down was not enough. Two twins that start parted, or whose notes come late, both lack the count and
wait for ever. So twins report a silent leg, and when both do, the replicas fence each in turn.

## The search

`TwinSearch` drives the real `TwinAgreement` and `TwinWitness`. It renames frames by their order and takes mirrored pairs as one, so it ends, and covers runs of any length.

| | states | result |
| --- | --- | --- |
| pictures | 3,242 | no unlike legs |
| sound | 413 | no unlike legs |
| one twin healthy | | it never misses a frame or a sequence number |
| the old rules | | unlike legs, with plain pictures and with sound |

It leaves out the worker's packets and timers, which `TwinLegs` and `TwinContent` cover with whole nodes.

Twelve rules were each taken out of `TwinAgreement` in turn, and the search caught eleven. The twelfth takes one replica's fence for both.
That is safe today, since the other replica gives no word with a plain picture, but the rules do not lean on it.

The search did not find one fault, since it cost a frame and no likeness. A replica that was 111 ms late brought the preferred version of a
cut in sound after both twins had promised the other, and both fell silent. Random shows found it. A twin now keeps the copy that it promised.

The independent check found another of that kind. Every first frame of a cut in sound was marked as one that may differ, and so waited for
words that come at the last moment. When the LAN stopped for 60 ms across such a cut, both twins dropped two frames that they had held for 80 ms.
But only a copy that lacks the outgoing sound is in doubt. The whole one is now always the preferred, and needs no word. The search has that case too.

## What counts as proof, at 4.0.0

Proof comes in three forms, each about one frame:

- **A note** from the other twin. After each frame it gives the next sequence number, and the picture that it would
  repeat. If it still lacks the picture 4 ms before playout, it also promises not to send it, even if it then comes. If it has it, it names its copy.
- **Both replicas' word.** A replica that has sent no picture says so, and names the last that it did send.
- **A fence.** A replica that has not reached one twin for 200 ms sends it nothing, and tells the other so with each
  frame. With that word from both replicas, the other acts as a lone receiver would. The fence lifts when the link returns.

| to send | a twin needs |
| --- | --- |
| a camera's picture, sound or data | to have it, and no note that the other has a different one |
| a still, data that a twin gateway has marked as partial, or the first frame of sound after a cut if it lacks the sound to fade from. The other replica may make those differently | both replicas' word, the other's note, or a fence. Of two versions, both twins choose the same |
| a marked repeat | to know that the other has neither this picture nor a newer last one: by its note, both replicas' word, or a fence |
| silence in place of sound, or empty data | to know in one of those ways that the other lacks it too |
| a frame whose [settings](../docs/internals/catalogue.md#adopting) it has yet to get, by those that it has | a note that the other will use the same, or a fence |
| its [slate](../docs/fallback.md#before-the-first-picture) | a note that the other has the same slate, or a fence |

A twin that missed the frame before, as after a restart, also does not know the sequence number, or whether sound fades
in. For pictures it waits for a note or a fence, except in raw video, where numbers follow from the frame's. For sound
it leaves one frame to the other. If both legs stay silent for six frames, the replicas fence each twin in turn, for a
second, until one goes on.
