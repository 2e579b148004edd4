# Shuffling sound

## The problem

In a trial as a broadcaster's engineer, a pair of an 8-channel sound could not go on a stereo level, nor a mono commentator on both sides. A level carried one sound, whole, or nothing.

## What a take names

| way | result |
| --- | --- |
| A crosspoint for each channel | Not built. An output would have up to 1,024 levels in every cut, view and row, where it has 20. |
| A list of picks in the take | Not built. It is the most free, but commands, cuts, the salt of a frame and the log's rows would each need a part of no fixed size. |
| **A named shuffle, which is one `Id` on a level** | Chosen. |

The schedule's state machine and stored formats are untouched, and bookings, locks, previews and salvos need nothing. The cost is that a list nobody foresaw needs an `apply`. That too has its frame and its row.

A bare number picks from the level's own sound, so effects go on following the cameras under a change of language. It also lets a fallback hold or replace that sound by its plain `Id`, as it always has.

## Where samples are picked

At the receiver, since routers are to pass packets on without decrypting them. A replica joins the sounds' symbols, uncopied, behind a list of picks. The list is in the frame and not looked up in the
receiver's show, since twins take a version at different moments and must make the same samples. The cost is bandwidth: one channel of a 64-channel sound brings all 74 Mbit/s to the receiver.

Bundling, picking and passing through the fader, for frames of 960 samples from two sounds, in three runs of 1,000: 44, 44 and 44 µs for 8 channels, and 362, 356 and 330 µs for 64.

## What had to change with it

- **Fades are by channel.** A fade of the whole level leaves a like channel exact only if the old sound came too. Without it, the fade starts from the last sample, and bends a channel that never changed.
  So a grain says where each channel is from, also through a cascade.
- **A frame may go without some of its sounds.** Otherwise a dead commentator would silence the match. It waits until 4 ms before it is due, which is the handling that `check` allows a router.
  The deadline of a repeat marker is only 1 ms before the last packet may leave, and would have put the healthy channels at the mercy of every late wake-up.
- **The whole copy must win.** Two replicas may now rightly differ, and receivers prefer the copy with more layers. So a whole bundle is padded with empty ones.
- **A live channel must not vouch for a dead one.** A picture's fallback holds a healthy sound on air. With a commentator in the bundle, a dead camera's sound would have looked healthy. The level's own sound is judged alone.

## Left

Panels have no numbers for shuffles. A search of the log for a sound does not find the shuffles that had it. AM824 cannot be shuffled, even by pairs. Drills and the simulator's random shows have no shuffles.
