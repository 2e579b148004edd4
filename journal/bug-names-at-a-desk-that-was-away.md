# A desk that was away booked the other camera after a swap of names

**Found by** the test of clients and connectors.

**How it showed.** A dated command was acknowledged for the wrong camera.

**Cause.** The desk dated the end of a file by when it got the next, and took its oldest file to have held for ever.

**Fix.** It compares the press with each version's own time. Where it cannot tell which names the client had, it only asks for an earlier try's answer, and otherwise says `unknown`.

**Test.** The case `restarted_desk_cuts_the_other_camera_after_a_swap`.

**Cost.** A command that is older than both the desk and its file is not obeyed.
