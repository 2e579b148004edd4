# A replaced twin names its SDP files and NMOS senders otherwise: no fix

**Found by** the connectors test. After the first of two destinations was removed, a twin on a new machine called the other `out0.sdp`, and its twin `out0.2.sdp`.
Both files are right, and connections still pass between the twins.

**Cause.** [A destination keeps its number](bug-nmos-connections-lost-at-a-reload.md) by a file on each machine, which a new machine lacks.

**Why it stays.** No rule that reads only the show file can keep a number: [A, B] may become [A] or [B]. Twins would have to tell each other, and then one
would rename a file that a device may be reading. That has not been built. Going back to numbers by place would give a device another destination's file, which is worse.

**Test.** The case `twins_name_their_sdp_files_differently`.
