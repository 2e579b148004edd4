# A new production closed the WebSockets of another's operator

**Found by** the test of the connectors. A token was for p and an ended q. When a new q was added, its sockets were closed, and takes of p aired with no answer.

**Cause.** A desk closed every socket whose grant had changed at all.

**Fix.** A socket whose token keeps some production stays open. It loses the pictures, meters and sound of the others, and is sent the show as it now sees it.

**Test.** `socket_closes_when_another_production_returns`. **Cost.** None.
