# Salvos, protects and labels for panels

A desk acknowledged SW-P-08's salvos and protects and did nothing, and a tournament's 192 cameras came out as 36 distinct names of
eight letters. We have no copy of the specification. The byte layouts are those on which open implementations agree, and no hardware
panel has been tried.

## Labels

The old rule shortened each name alone, and dropped the venue first. No rule that sees one name can promise distinct labels, so
they are now made for the whole list.

| option | why not |
| --- | --- |
| End each label in its number | Distinct, but 192 numbers take three of four letters, and say nothing. |
| Give each name the shortest prefix that no other has | A new camera changes the labels of old ones. |
| Earlier names choose first | Chosen. Numbers only grow at the end, so labels stay too. |

Only the last was built. Eight venues of 24 cameras with names such as `goal-line-left` give 192 distinct labels at 4, 8 and 12 letters.
Its first form settled a clash by changing the last letter, which made `slow-motion-1` into `1M` and `goal-line-right` into `RL`.
The last word is what tells like cameras apart, so the letter before it now changes.

## Salvos

- **A go empties its group.** A panel that expects the group to stay gets "nothing to set", and its operator sees that. If it stayed, a panel
  that expects it empty would put old crosspoints on air.
- **Groups belong to a connection.** Shared ones would let two panels that both use group 0 fire each other's cuts.
- **Each crosspoint is announced.** The protocol is said to send none after a go, but then other panels would show the old sources.
- **Named salvos have numbers only if the file gives them.** Otherwise a second go for an emptied group would fire one.

## Protects

A connect carries no device number, so only the address can own the lock. Putting the device into the operator's name would have locked
a panel out of its own output. The desk remembers the number only to report it.

## Numbers

A reload that moved a number was already refused, but a restart took the same file without a word, and the remedy was to list all 192 cameras.
A desk could remember its numbers in its store, but two desks, or a new machine, would then disagree. So the file stays the one
source: `"*"` stands for the rest of a list, and a restart is checked against the last good file.
