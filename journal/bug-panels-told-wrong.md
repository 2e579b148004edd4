# Panels were told too little, or something wrong

**Found by** the test of the connectors. The last two rows were known limits.

| how it showed | cause | fix |
| --- | --- | --- |
| After a fallback to a still, panels showed the dead camera, and got no answer about that output. | A source with no number was never reported. | It is source 1023. |
| An output that was removed and put back had its old source, for good. | An acknowledged connect is laid over the desk's view until a later cut airs, and a fresh output's cut is at frame 0. | It is void once a view from after its frame lacks the cut. |
| A connect aired and was never answered, since another panel's earlier one landed later. | Only the connect with the latest frame counted. | The one that was last acknowledged counts, and the later cut is told when it airs. |
| A go cut one production while a lock refused the other. | Each production is a take of its own. | The desk sends none unless all are live, and free of others' locks. |
| Panels behind one address undid each other's protects. | The lock belongs to the address. | The desk that passed a protect on turns away other devices' protects and unprotects. |

**Test.** `panel-truth.test.js`.

**Cost.** A go across productions now cuts nothing while one is down. A control system must unprotect under the device that protected.

## What cannot be mended

Two productions have a schedule each, so that one's failure does not stop the other. To cut both or neither, one would have to hold a cut in doubt until
the other had decided, and its frames cannot wait. So one still cuts alone if the other fails or is locked as the go is sent. The case
`go_cuts_one_production_of_two` shows it.

An SW-P-08 connect names no device, so no desk can keep it off an output that another panel at the same address has protected.

Going by the connection was built (`bdaeff34`) and taken out again. It refused a connect from any connection that had not itself protected the output, while the protector's was
open and had been heard since. That shut out a control system that protects on one connection and cuts on another, which the manual has always allowed. It also still let through panels that
share a connection, use another desk, or join while the protector is silent, since that looks like the protector's own return.
