# A click on Salvo was lost, and Take cut half of the salvo

**Found by** the console test, as a reload greyed or freed the button.

**Cause.** `refill` replaces a button when its state changes. A browser gives no click if the element that the mouse went down on has gone.

**Fix.** `Layout` notes which button the mouse went down on, by what it does and not by its element. If that has been replaced or moved when the mouse comes up on the
same spot, the press is refused, with the usual guard on what follows. This covers every button.
Putting off `refill` until the mouse is up was set aside: the old button has the old show's names.

**A wrong guess.** At first a successor with the same label got the click. But it may do something else: the test of the console made Use air another camera,
Cancel cancel the next booking, and Lock unlock.

**Tests.** Those with "while the mouse is down" in `tests/node/console-choices.test.js`. **Cost.** The operator must click again.
