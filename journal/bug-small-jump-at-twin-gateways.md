# A small jump in the timestamps froze a camera at twin gateways

**Found by** the media test. A free camera's timestamps jumped 160 ms, and the output froze for 3 s. Smaller jumps aired pictures at wrong instants for as long.

**Cause.** Any step of up to 200 ms was treated as drift, so the old cadence stood through a slip's notice. And a timestamp that was up to 200 ms
ahead kept its place by the cadence, though no delay can make a picture early.

**Fix.** Drift never takes a camera a period from its frames. When the quicker of the twins' arrivals does, by 5 ms more, the lead replaces the cadence at once.
The other makes the same test, and sends nothing until it has the new one. An odd timestamp that is over a frame ahead is wild.

**Test.** `TwinStream.PicturesAreBackAtTheirInstantsWithinFourFramesOfAJump`.

**Cost.** The twins may see a step to later at different moments, such as when one already heard late. For a trip through a router, a picture can then go under two numbers.

**Not for cues.** That moment would air a cue twice: see [what is left](bug-both-twins-led-a-rare-cue.md#left).
