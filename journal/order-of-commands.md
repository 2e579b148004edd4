# Keeping commands in order

A desk used to guess order from what commands held. It sent each live take again with those of its sender that it could overtake, as a
train of up to 128, and routers filled slots by senders' names. That left out locks, cancels, cleared previews and any two senders on one
socket, and the copies fed [floods](bug-floods-of-commands.md).

Only the last option was built. The others were set aside by reasoning, not by measurement.

| option | why not, or why |
| --- | --- |
| Sequence numbers on locks, previews and cancels in the machine | They refuse the older command, where the promise is to carry out both. |
| Longer trains, for every kind of command | A train has a reach, and each step of it multiplies the work. They do not order two senders. |
| The desk holds a command until the one before is answered | Each command on an output would cost a round trip and a disk's sync, and with slow disks pictures would wait for them. |
| Each command names the turns that it waits for | It costs 9 bytes for each, needs no copies, and orders any two commands. |

The desk gives each try a **turn**, and names in it the nearest unanswered turns on each of its outputs, by connection and by sender. The
machine keeps the turns that it has decided. It passes over a command whose turns it lacks, and the router offers that again.

- **A turn names a try, not a command.** With commands' names, a retry of an old command would vouch for all that was sent before it,
  though none of that had been decided. A router drops such a turn itself, once those before it are decided, so nothing waits for a disk.
- **A try expires** a moment before its desk answers `unknown`. Only then may the desk stop naming it.
- **Deciding in order is not landing in order,** since a cold take lands after a later warm one. So an output keeps the last frame of each
  connection, as it does of each sender.
