# Green lamps that two desks share stayed dark while a production was down

**Known** as the cost of [the last mend](bug-two-desks-fight-over-a-lamp.md). A camera on a running production's preview stayed dark for as long as another production of its venue was down.

**Cause.** Each desk feared that the other still heard that production, and neither asked.

**Fix.** A desk that is in such doubt gathers status each second, and reads the other desks' `view_live`. Once all that share the lamps have lost the production, it sends green.
It still does not repeat dark, since the other may have left a lamp red by a later view.

**Test.** `panel-truth.test.js`, "it lights green lamps again".

**Cost.** A round of status each second while it lasts, as for an open engineer's page. If the production returns to the other desk alone, and takes a camera that is
on preview here, that lamp can go green and red by turns for up to 3 s.

**Still open.** A desk that does not answer may be dead, or beyond the same break as the production, and still reach the lamps. Nothing that this desk hears tells
the two apart, and in the second case green would hide a camera on air. So it stays dark, as [at twin gateways](bug-tally-in-doubt.md#what-cannot-be-mended). The case `green_lamp_dark_with_a_desk_down` shows it.
