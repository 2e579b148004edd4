# Cuts by timecode, and the take of a preview

## The problem

A booking needed a frame number of eleven digits. At 59.94 the timecode was the frame's place in its second of UTC, which no
house generator shows. And a panel with one Take button had to read the preview and send it back, so it could air one that had been replaced.

Options below that have no figures were weighed by reading the code, and not built.

## Which timecode

| choice | why | what lost |
| --- | --- | --- |
| Drop frame with a daily jam at 29.97, 59.94 and 119.88 | It is what a generator on PTP shows. | A second field beside the old label: two timecodes for one frame would be taken for each other. |
| The place in the second at other rates, as before | Non-drop at 23.98 loses 86 s a day, so 19:30 would not mean 19:30. | |
| UTC alone | Venues and hubs are in several zones, and a local night can have an hour twice. | A zone in the show file. A gallery whose clock is local must subtract. |
| The frame must be typed | A shell ends a command at an unquoted `;`, and `19:30:00;12` would be booked 12 frames early. | `HH:MM:SS` for frame 00. |
| With no date, from an hour ago to 23 hours ahead | A cut that is typed a second late must not air tomorrow. | The nearest, which refuses 21:00 at 08:00. Today's, which refuses 00:10 at 23:50. |

The arithmetic is in `src/time/timecode`. The console and the command line send the label as it was typed. A label is checked by turning it
into a frame and back, so there is no second list of those that do not exist. The test counts through a whole day beside it.
The rules are from knowledge of ST 12-1 and ST 2059-1, and have not been compared with a hardware generator.

## Who finds the preview, or the booking

A desk could look in its view and send an ordinary command. But a retry through another desk would find another preview, and so be another
command under the same number. So the schedule does the looking, for both: a take may have an empty list for an output, and a cancel may name a frame.

The price is that a router cannot know the cameras when it puts such a take in its slot. It promises frames as it does for a cancel, as if for
any venue and asked for only after the commit, and the machine then uses the preview's own record of when it turns warm. The rule that what is warm before
a tick stays warm for it must be left out here. With it, a cold camera that was previewed in the same tick inherited the warmth of the preview before
it, and the API's test saw the cut land on frames that nobody had asked for.

A preview and a take of it are also kept in order, as two takes are: each travels with the other. Stores went to format 3 only so that an older
program refuses them. It would replay such a take as refused, after it had been acknowledged.
