# A reload pushed buttons aside, unguarded

**Found by** the console test. Cameras that were added at the end dealt all tiles out anew. Salvos that were added at the end lifted their dialog, so Fire hit another.
A new venue moved the pages, so a click or Page Down showed another, and the next key cut one of its cameras.

**Cause.** Each list guarded only its own order, and took it that an addition at the end moves nothing. The pages had no guard.

**Fix.** `console/layout.js` measures every control before and after a change of the show. For a second, a click or tap on a spot that a control has left is
refused, with the usual guard on what follows. Page Up and Page Down are refused if the pages around the present one have changed.

Considered, and not built: refusing every press after any reload. Most reloads move nothing, and a director would lose a cut to each.

**Tests.** The four "a click for" and "Page Down for a page" in `tests/node/console-choices.test.js`.

**Cost.** Two measurements of the page at each change. Moves while the page first loads are not guarded, nor is an open menu of productions.
