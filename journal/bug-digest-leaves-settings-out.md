# `show_differs` missed offsets, destinations and labels

**Found by** the operator's test. A gateway and a receiver missed a reload that changed `offset_ms` and `rtp.to`, and no alarm stood.

**Cause.** The digest was a list of fields, kept by hand.

**Fix.** It walks every field of the parsed show. Only paths of files, and how a node opens its sockets, are left out.

**Test.** `Verdict.TheDigestCoversWhatOnlyOneNodeActsOn`.

**Cost.** Machines whose files differ in RTP settings now raise the alarm.
