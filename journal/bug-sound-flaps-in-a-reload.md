# A level flips between two sounds during a reload

**Open.** Known from [sound](sound.md), and shown by the media test: 29 changes in the second between two routers' reloads.

**Cause.** Each replica finds the sound that a level follows in its own show file. While the files differ, both send, and a receiver prefers
a copy by a hash of its content, which is new in each frame.

**Weighed, and not built.** Ranking copies by their sound's id would need bits of the 32 by which twin receivers tell two makings of a frame apart. It
would also leave a flip a second wherever the standby is spared by receipts, since one receipt a second is withheld. The whole cure is for the
schedule to hold what a level follows, so that a change lands on one agreed frame. That changes the store.

**Way round.** Break the level away to its sound before the reload, and let it follow again afterwards. The case `sound_flaps_in_a_reload` stays.
