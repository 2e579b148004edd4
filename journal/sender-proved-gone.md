# An input keeps its sender until that is proved gone

**The problem.** [The first mend](bug-stray-encoder-airs.md) left three guesses, and a stray aired by each. A port that had been silent for 10 s counted as closed. A gateway that had been off for an hour took any machine after 1 s.
And "closed" was always believed, though a socket that is connected elsewhere gives that answer while it is open. The old tests expected the first two, and `stray_airs_at_a_gateways_second_address` showed the third.

| option | verdict |
| --- | --- |
| Ask from the address that the encoder called, by `IP_PKTINFO` | Not built. It mends only the wildcard: no packet can come from a group, and a firewall that refuses still passes for a closed port. |
| **Ask while the encoder sends. If it is called closed and goes on, never believe that answer** | Built. It covers all three. The verdict is saved with the holder, or a gateway's restart would forget it. |
| Keep the 10 s for all | A long pause is ordinary, as when an encoder loses its SDI. It is kept only where `sender` names the machine. |
| Keep the hour's rule | Deleted, with the save each minute that dated the file. A swapped encoder raises an alarm that gives the line to add. |

**Details that mattered.**

- Silence is no proof that a port reads as open, since Linux gives one peer only one answer a second. So the trial never ends. Its gaps double from 100 ms to a minute: under 20 empty datagrams in the first ten minutes.
- An encoder may end just as it is tried. So the verdict needs a frame that arrives over 50 ms after the answer, with no pause before it.
- A trial's answer does not count towards "this machine is restarting all its streams". Three connected encoders would otherwise open every input of their machine.
- A probe kept one question, and two legs on one machine made it drop each for the other. The 10 s had hidden that. It now keeps one for each port.
- With no time-out, a question that loses the race for the machine's one answer matters more. It is now repeated with each frame, and not each 100 ms.

**Tests.** `Senders.AStrayNever*`, `Senders.TheHolderIsRemembered*`, `AskingAPort.*`, and that case. The three cases of plain restarts pass unchanged.

**Cost.** An encoder that is firewalled, or connected in those ways, and restarts on a new port, needs `sender`. So does one whose old port another program has taken.

**No fix is possible** where the encoder has ended and a stray then starts on its machine. That is a restart, packet for packet and answer for answer. Only `sender` with a port helps, and it darkens every restart.
Two guesses stay, since each alternative loses something that is right: data is not asked about, as a cue cannot wait, and a machine that has just closed three ports is believed about the rest, as it has no answers left.
