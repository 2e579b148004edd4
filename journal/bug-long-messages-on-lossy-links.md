# A long message needed every fragment at the first try

**Found by** the storage test and the test of links.

**How it showed.** With 1,000 bookings and 5% loss, a restarted router took 12 to over 25 s to rejoin. With 1 or 2% loss on
one path, a new disk never got the as-run log, and exports failed.

**Cause.** A schedule, or a page of 1,000 cuts, is one message of about 100 fragments. One lost fragment wasted it, and each
retry was a new message. At 5% loss, one in 170 arrives.

**Fix.** The recipient of a message of over 16 fragments asks for its gaps, and the sender keeps the message for 2 s.

- `Reassembly` counted bytes, so a fragment that came twice would have filled a hole. It now keeps the gaps themselves.
- A late first copy could begin a delivered message again. The numbers of long messages are remembered for 30 s.
- A path that is overloaded must not be sent ever more, so no more bytes are sent again than the message has.
- Shorter messages are left as they were. Their senders repeat them sooner than the link could mend them.

Smaller pages would have mended the log alone, and not the schedule. That was not built.

**Tests.** `Messages.LongOnesArriveOnceEachOverOneLossyPathThatReordersThem`: without the asking, 0 of its 21 messages arrive.
On the real program, the three restarts above took 0.8, 0.8 and 0.9 s.

**Cost.** A new kind of control packet. A sender holds its long messages for 2 s, within the 8 MiB that it could already queue for a peer.
