# A returning twin brought back a connection that a file had ended

**Found by** the test of clients and connectors.

**How it showed.** One file moved a stream and the next put it back, while a twin was down. Both twins then went to the old connection's address.

**Cause.** An ended connection left no trace, so the other twin's copy passed for news.

**Fix.** A twin saves which legs a file has ended, up to which order, and with which twin. When that twin tells of such a leg, it answers with a connection that is just later, with the leg where the file has it. A scheduled activation is called off.

**Not built.** To send the list to the twin. One that still ran the first file would then go to an address that the show had given up.

**Tests.** The case `returning_twin_brings_back_a_connection_that_a_file_ended`, and `TwinsInTurn.OneThatReturnsBringsBackNoLeg*` with the three after it.

**Cost.** Two more optional keys in the record, with 1,024 legs at most. The returning twin can send to the old address until the other has asked it, which that does four times a second.
