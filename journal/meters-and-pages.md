# Sound at the console, and pages that follow their operator

## Meters

A meter must show what went to playout, so it is measured in the receiver, after the fader. Metering the sources at the venues would have
been cheaper to send, and would have moved while a receiver played silence.

A desk asks for what its clients want, four times a second, and a request lapses after one. Only then does a worker copy its frames of sound
to the control thread, which meters them and sends them as ordinary messages. A flow of the media plane would protect the sound against
loss, but receivers publish none, and a lost frame in headphones harms nobody.

Cores, with 30 outputs of one stereo level at 50 frames a second, over 15 s each, on two cores of a busy machine. No run had a repeat.

| | receiver | desk |
| --- | --- | --- |
| before this change | 0.121 | 0.016 |
| nobody watching | 0.125 | 0.017 |
| one client with all meters | 0.120 | 0.025 |
| 60 clients with all meters | 0.126 | 0.037 |
| and listening, to 30 different levels | 0.164 | 0.108 |

Chromium was given 751 frames in 15 s, each starting on the sample after the last. `bench/console.js listen 60`, which adds 24 tiles for each
client and 400 takes a minute, passed with no repeat on the same two cores. Its browser and readers were starved there, so it says nothing of their frame rate.

## Silence

An output that followed a camera with no sound was "Live". Silence is now looked for always, since a scan that stops at the first loud sample
costs too little to measure. The threshold of -80 dBFS lies between 16-bit dither and a quiet room.

Calling an output SILENT for any one level would turn the header red whenever a gated commentary paused, and operators would learn to
ignore it. So all its levels must be silent, for half a second. From the playout of the first silent frame to a red header took 624 to 730 ms, in six tries.

## Pages

[Pages were kept](directors-page.md#personal-pages) in the browser and the address, by cameras' names. A rename killed the tile, and an operator who
signed in elsewhere had nothing. They are now kept by id, at the routers. Only the last of these was built:

| place | why not |
| --- | --- |
| a production's schedule | Pages span productions, and would be in every snapshot and every rejoin. |
| the table of tokens, which already spreads | It is sent whole at each change, and a withdrawal would wait behind pages. |
| a file for each operator at every router, which desks read and repair | Chosen. Nothing is sent until an operator looks, and the store's files are untouched. |

An operator's pages have one version, and the highest wins. Merging page by page would need a record of each deleted one for ever, which has no bound.
The cost is that of two edits at two desks in the same moment, one is lost.
