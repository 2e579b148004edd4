# The command line's takes were refused while DNS was silent

**Found by** the tests of the connectors and of the operator's tools. With any host name in the file, every `take`, `preview` and `lock` was too late, though the desk was at an IP address.

**Cause.** The command dates its press, and then reads the show file. That waited 1 s for names that the command does not need, which is all its patience.

**Fix.** It reads the file with no look-ups but that of `localhost`. Only if that fails, or leaves a desk with no address, does it read the file again with them.
Dating the press after the reading would have hidden the wait, and cut a second late.

**Test.** `take_waits_for_a_silent_name_server`. **Cost.** None. A desk that is called by a host name still needs the name server.
