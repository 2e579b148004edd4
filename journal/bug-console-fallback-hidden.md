# A fallback was out of sight

**Found by** the trial of the console in a browser. At 1280x800 with a refusal showing, the third of three was scrolled away, under a green
Live.

**Cause.** The strip had one line, and shared it with the refusal.

**Fix.** It is above the monitors, has their whole width, and wraps. Growing where it was would have moved the tiles or the Take button.
Live is amber while an output is on its fallback.

**Test.** "three fallbacks are all in sight" in `tests/node/console-truth.test.js`.

**Cost.** The monitors are a little smaller while there is trouble. Past a seventh of the window's height, the strip scrolls.
