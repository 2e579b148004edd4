# A held finger worked a new button, and a mouse that slid off chose a row

The clients' test found all three, as it tried [an earlier fix](bug-console-click-lost.md).

| how it showed | cause | fix | test in `tests/node/console-choices.test.js` |
| --- | --- | --- | --- |
| A button was made anew under a finger, and the new one acted: Cancel cancelled the next booking, and Lock unlocked. | The button was noted at `mousedown`, which a finger sends only after it lifts. | It is noted at `pointerdown`, and a refusal stands until the next one. | "while the finger is down" |
| A mouse went down on a row's Lock and slid off. That row was chosen, and Space cut it. | The browser gives that click to the row, which had not seen the mouse go down, and took it for a tap. | The page notes once, for all controls, whether a mouse went down. | "slides off a row's button" |
| Another operator's later booking refused a held Cancel, and the take after it. | Every row of the bookings was made anew. | Only a row that has changed is. | "a later booking comes" |

**Cost.** A finger, like a mouse, must press again if its button was made anew.
