# Tally was wrong while a production was not heard

**Found by** the test of the connectors.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A desk that was cut off went on saying that a camera was red. | It repeated its last view. | It repeats only lamps that live productions confirm, and nothing if none is live. | `panel-truth.test.js` |
| A desk that started with one production down lit no green lamp. | It sent only red until it had heard all. | It waits 2 s for the rest, and then sends green too. | the same |
| Twin gateways lit no green lamp while one production was down. | Each feared that the other still heard it. | Each tells the routers which productions it hears, and they pass that on. One that hears all that its twin does has the say. | `TwinsOfTwoProductions.*` |
| An on-air lamp went red and green by turns while one twin could not reach a hub. | The twin in doubt repeated its green. | A twin that hears less is silent. With no word of the other, it repeats only red. | the same |

**Cost.** A list of productions in each tally request and report. A lamp with a time-out goes dark while its production is not live at the desk.

## What cannot be mended

A twin that hears no router sees the same whether it alone is cut off or the whole venue is: twins have no link. If it stayed silent, a venue that is cut off
would keep its red lamps for good. So it puts them out once, and in the first case they blink for up to 0.2 s. For the same reason, a twin that misses
a production cannot tell a dead twin from one that hears only that production, and lights no green.

A gateway that has crashed sends nothing, and TSL UMD has no field for how long a lamp is to stay lit. Only the lamp's own time-out, a twin or a restart can put it out.

The cases `lamp_blinks_when_a_twin_is_cut_off` and `lamps_stay_lit_after_a_crash` show these.
