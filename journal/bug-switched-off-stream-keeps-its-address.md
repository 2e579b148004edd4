# A switched-off stream keeps its show file's address from other receivers

This is now [the rule](send-only-to-your-own.md), and the refusal says so.

**Found by** the test of clients and connectors.

**How it shows.** A second receiver is refused the address with 400, since the first "already sends" there. Nothing changes on air.

**Cause.** A receiver counts the show file's addresses of all other receivers as taken, whatever those answer.

**What a fix needs.** To leave them out when a request is judged is not enough: the next reload or start judges by the file alone, and would switch the new connection off.
So the loan must be saved and told to the twin. The lender can also go back to its file's address with no request, as when its saved connections are lost, and the borrower must then give way.
It must not do so for a twin with old news, which is how [an earlier mend](bug-nmos-two-receivers-one-address.md) darkened sound outputs.

**Test.** `NmosSender.IsToldThatAnotherReceiversAddress*`.
