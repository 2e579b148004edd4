# Interlace

## The problem
Much sport is still made in 1080i. Its RTP is a stream of fields, each with its own marker bit, and a cut or a repeat between two
fields of one frame would mix two sources in one picture.

## Options
Only the second was built, so the comparison is by reasoning.

| option | for | against |
| --- | --- | --- |
| Run the show at the field rate, and let cuts land only on even numbers | Half a period less delay, and cuts are decided twice as often | The schedule, fallbacks, repeats and twins would each need a rule for odd numbers. One lost field would leave a frame of two instants |
| **Carry both fields as one picture** | Nothing between gateway and receiver knows of fields, so every promise holds unchanged | A frame is whole 40 ms after its capture, not 20 |

The picture is the first field, the second, and then the first one's length. JPEG XS fields differ in size, and their own length
field may be 0. The length is last so that both fields can leave in [slices](slices.md) before it is known.

## Pairing
Two fields are of one frame if their sequence numbers meet and their timestamps are less than a period apart. Either test alone
would do for most losses. The first also catches a sender that stamps badly, and the second one that pauses between fields.

Senders differ. ffmpeg gives both fields one timestamp, and counts lines from each field's top. GStreamer stamps each field, and
counts the lines of the frame. The assembler tells frames apart by timestamp, so with one timestamp a pair of packets that changed
places at the join would have merged the fields, and made it distrust marker bits from then on. So the second field's timestamp is
moved by one tick before the assembler sees it.

## Left out
A frame synchroniser freezes on one field, which does not flicker. That is possible here without decoding, by sending the second field
twice. But twin receivers count a repeat's packets from the picture that it repeats, and JPEG XS fields differ in size.
