# Cutting on the frame that was seen

## The problem

A take can land on the frame that was on screen only if that frame reaches the director, and the take reaches a router,
before the frame's tick closes. With venues 80 ms away, a 200 ms delay and a 30 ms lead, 90 ms are left for everything
else: making proxies, gathering them into instants, decoding, drawing, and the frame's own 20 ms on screen.

All figures are from `bench/console.js`: headless Chromium with no GPU, 24 test cards of 7 kB, 4 paths of 80 ms with 5 ms
of jitter and 0.5% loss. The 32-core virtual machine was shared and busy, so each run gives its load average.

## Decoding in the browser

The first console (9df3d4f) made a Blob of each tile for `createImageBitmap`. It looked right in a screenshot, and
landed 0 takes of 40 on their frame: they moved by 11 frames at the median, and pictures were 363 ms old. The guess was
that software drawing was too slow. A profile showed `drawImage` under 1% of the page's thread, and making Blobs about half:
each one is a trip to another of the browser's processes. On loopback, one after the other:

| decoder | instants drawn a second | capture to drawing, p50 and p99 |
| --- | --- | --- |
| `createImageBitmap` of a Blob | 21 | 259, 335 ms |
| `ImageDecoder` | 47 | 37, 55 ms |

So the console needs `ImageDecoder` (541583c). Two instants sometimes become ready within one refresh of the screen, and
the second now waits for the next refresh. That, an opaque canvas, CSS containment and turning off smoothing were each
run once. All gave 47 to 50 instants a second, as did two runs of the same code, so none was shown to matter. Only the
waiting was kept, since without it a frame is certainly lost whenever that happens.

## How long to wait for a tile

Tiles must show one instant, and a missing one must drag no other. Two simple rules were ruled out by arithmetic, and not
built. Waiting for every tile lets one dead camera freeze the wall. A fixed proxy delay must cover the slowest encoder
and path of the whole show, and that comes out of the 90 ms on every take.

The wall sends an instant the moment that it is whole, and gives each camera a deadline of its own: its usual age plus
30 ms. The usual age follows the quickest tiles down at once, and creeps up by 1% of the time that they stay slow. Taken
alone, that would blank a venue for seconds when its quickest path failed, so the deadline is never under the slowest
usual path. In `tests/door/wall_test.cpp`, where instants usually go out at 60 ms:

| one camera's tiles | the other's go out at | its own |
| --- | --- | --- |
| take 85 ms, on the slowest path | 85 ms | none is missing |
| stop | 110 ms at worst, then 20 ms | missing |
| take 210 ms for 2 s | 111 ms at worst | missing, and back at once |
| take 140 ms from then on | 140 ms | back within 6 s |

## Every run

| survives | operator | delay | on the frame | most moved | frames drawn | capture to drawing, p50 and p99 | load |
| --- | --- | --- | --- | --- | --- | --- | --- |
| a router | home hub | 200 ms, with Blobs | 0 of 40 | 19 | 43% | 363, 526 ms | 33 |
| a router | home hub | 200 ms | 100 of 100 | 0 | 99.7% | 117, 145 ms | 114 |
| a router | home hub | 200 ms | 199 of 200 | 1 | 98.4% | 118, 166 ms | 15 |
| a hub | another hub | 340 ms | 0 of 40 | 5 | 100% | 110, 130 ms | 54 |
| a hub | another hub | 420 ms | 37 of 100 | 21 | 92.7% | 131, 538 ms | 207 |
| a hub | another hub | 440 ms | 63 of 100 | 20 | 92.9% | 131, 437 ms | 207 |
| a hub | another hub | 440 ms | 94 of 100 | 1 | 99.4% | 116, 161 ms | 44 |
| a hub | another hub | 460 ms | 100 of 100 | 0 | 99.97% | 111, 135 ms | 21 |

The two runs at a load of 207 ran side by side. With 59 more viewers on the machine, Chromium drew 99.2% and 97.3% of
frames in two runs, while the slowest of the 59 got every instant.

## The figure that the console shows

It first allowed 40 ms for handling, and the lead that the show file's usual delays give. That said 402 ms for three
hubs, where 460 ms is needed. Pictures are 50 to 85 ms older than their path at p99, and the lead in force is about 20 ms
longer than the usual one. With 70 ms and the lead in force, the console says 200 ms for one hub and 453 ms for three.

## The guards against a wrong cut, at 4.0.0

Several people may work on one output, and hands slip. These rules keep either from putting a surprise on air.

- **Your preview belongs to your tab.** If Ben previews another camera on your output, your monitor keeps yours and says
  "ben has lined up …". Press **Use** to make his yours. Tally lamps follow the newest preview, and yours turns
  [cold](../docs/switching.md#warm-and-cold) 1.5 s after his replaces it, so your take may then land a little later.
- **A take changes only the layers that you chose** since the last one. The others stay as they are, whoever cut them.
- **A booking uses up its previews,** so no take can air them early. You have them back only if it is refused while its dialog is open.
- **A salvo stays armed until its take or booking is acknowledged,** or you press Escape. If a lock refuses it, the amber bar names
  the output and who holds it. While one is armed, a take on an output outside it is refused, since the monitors
  would not show what is cut.
- **A second take within half a second is refused,** unless you chose a camera in between. So is the same direct cut twice. A double
  click therefore cuts once, and the amber bar says why the second press did not.
- **Space and Enter stay with a link, menu, button or search box** that you have moved to. Preview a camera, or click
  anywhere on the gallery, to have them take again. The same goes after a dialog. The Take button says which is the case.
  Other keys never change a menu that is shut: open it with Space first.
- **Only you change the chosen production, output and layer.** Each tab keeps its own through a reload, with its
  previews and salvo, and has them again when you come back from another production. If yours leaves the show, nothing is chosen until you choose again.
- **A choice follows a [rename](../docs/show-file.md#renaming).** If a previewed camera or an output of the salvo leaves the show, the amber bar says so.
- **Tiles do nothing for a second** after a change of the show file has moved them. A camera that is refused for this empties your preview, so that
  the Space after it cannot air the older one. So does the key of a tile that is not there, and any press of one that is greyed.
- **A click on the spot that a button has just left does nothing,** for a second after a change of the show file has pushed that button aside. Nor do Page Up and
  Page Down, if the pages have moved. Nothing is then cut for a second more.
- **Rows that have just moved do nothing for a second.** When a booking airs and the next slides up, Cancel is greyed
  out. So are the outputs' buttons, when a change of the show file moves them. If a click or an arrow is refused for this, nothing is cut for a second more.
- **A take is dated from your press.** If the browser, the network or the desk holds it up for a second, it is refused.
- **A finger must tap.** One that slides only scrolls. A mouse acts as its button goes down.

## How long the desk waits for a tile

The desk waits for a tile as long as that camera usually takes, or its venue's slowest path if that is longer, plus
30 ms. It does not wait at all for a camera that has been silent for 200 ms. So the slowest healthy camera on the page
sets the pace, and one in trouble holds up no other. A route that stays longer is followed within a few seconds.
