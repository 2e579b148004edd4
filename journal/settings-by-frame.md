# A receiver's settings go by frame

## The problem

Each twin receiver took up a new `stamp` or format as it got the file. In between, the legs had different bytes under one sequence number (`unlike_twin_legs --settings`).
The catalogue shortened that time, but a node can always be late with a version.

## Options

Only the last was built. The others fell on paper.

| option | why not |
| --- | --- |
| Change 2 s after the version was made | A twin that lacks the version then still sends the old, and the replicas change on another frame |
| Routers tell receivers the version's frame | A twin that misses the message is as before. The twins' proof uses only facts about the very frame |
| Each frame names its file | An edit of a camera's label would silence both twins until they had fetched it |
| Each frame names a hash of the settings that are in its packets | Chosen. It adds 4 bytes to a frame, a note and a word |

Addresses are left out of the hash, since NMOS and a machine's own file change them at one node. So an address still cannot pass between sound levels on air.

## The rule

A twin sends a frame by some settings only if the frame names them, or both replicas' words do for a stand-in, or the other twin has promised them, or the other is fenced. Its own promise binds it.
Two twins that both lack a version therefore go on with the old settings, by each other's notes. `TwinSettings.TwoLegsNeverHaveDifferentOnes` tries all 131,072 ways for one frame to go with no fence.

A slate is part of the settings of a stand-in that has no last picture. Each twin makes its own, so words never vouch for it. Twins with different slates send neither, while two routers are down.

The RTP threads get their show apart from the workers, through NMOS. So they too keep each flow's old settings until a frame names the new.
