# A tap on a greyed button vanished, and Take cut wrongly

**Found by** the second console test. A tile's camera left the show just before a tap, and Take aired the older preview. The outputs moved just before a tap on
Salvo, and Take cut half of the salvo. The amber bar said nothing.

**Cause.** Those buttons were `disabled`. Such a button gets no click, and a finger is judged by its click.

**Fix.** Tiles and the outputs' buttons only look greyed. A press reaches them, and is refused like its key, with the usual guard on what follows.
Judging a finger as it lifts was considered. It would miss a button that is greyed where it stands, as it did for a mouse too.

**Tests.** The two "a tap on" in `tests/node/console-choices.test.js`. **Cost.** A press on any greyed tile empties the preview.
