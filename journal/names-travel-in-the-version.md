# Names travel in the version, and a retry is known by its words

## The problem

A desk turns names into ids by the show file that it has, and routers saw only the ids. Around a renaming that gave four wrong answers, each seen on real processes of 5.0.0.

| what happened | case |
| --- | --- |
| A desk that had missed a swap of names aired the other camera, once the routers had restarted. They kept old names only in memory. | `away_desk_misreads_swapped_names --fresh --restart` |
| It did so too after a swap and a swap back, since the first file and the last agreed. Or it read a name that only the skipped file had brought by the file after that. | `away_desk_misses_a_swap_and_its_undoing` |
| With no fault, a take that had aired was `refused`, or got 400, when it was retried at a desk that had the new file a moment sooner. | `retry_is_read_by_newer_names` |
| A reused number was `unknown` after any file at all, since routers doubted every older version. | `reused_number_is_unknown_as_a_file_arrives` |

These are two questions. Is this try the same command as an earlier one? And did its names mean at the press what the desk took them for?

## The same command

| option | against it |
| --- | --- |
| Routers answer `unknown` to a used number near a renaming | The promise is the first answer. And in the third row the retry has the newest version, so nothing marks it. |
| The desk asks again under each meaning that it knows | It was built for undated commands. It needs a desk that has had every file, and a guess of how far another may lag. |
| Make the fingerprint of the client's text, in place of the ids | It would match no stored answer, nor a client that follows a renaming between two tries. |
| **Keep a hash of the text beside the fingerprint** | Built. Either match gives the first answer, the text first. It costs about 7 bytes in a command and in a kept answer. |

So a used number with other words and another meaning is surely another command, and is refused. That deleted the routers' doubt, three of the desk's, and its chain of tries under former meanings. Only a change of rate still needs that chain, since it changes the date.

## The same meaning

| option | against it |
| --- | --- |
| Record the version that last renamed each thing | A file does not know its number: it gets one or two, or any after an order. And each plain renaming would refuse takes on air, for nothing. |
| Refuse every command of a version that the router never had | It silences a desk that cannot take up a new file. |
| **Count the files in which a name passes to another thing** | Built, as `Turnover` among the pins. A command has the count of the file that read it. |

A name may pass on many files after it was given up, so free former names are kept while their thing is in the show. Nothing is kept of a thing that has gone, and one that comes back counts as new.
A command with no count is never refused for this: a fallback, a panel's take, or one that its desk knows to be dated before the next turnover.
A first draft looked only at the next version, whatever that changed, and so refused a take from just before a swap in three runs of four.

**Cost.** An undated take that is on its way as a swap arrives is refused, where it used to air if it was pressed first. The pins gain about 10 bytes for each source or output that is added after the first file.

**Left.** A desk that cannot read a name by any file that it has does not know whom to ask. It gives an error, or `unknown` if it has started since the press. That is so for a new name at a desk that lags, too.

**Tests.** `Words.*`, `Turnovers.*`, `LaggingDesk.*`, and the four cases. The mutants are `old-names-are-obeyed` and `a-retry-is-known-only-by-its-meaning`.

## A desk that lags

A desk that lacked the file which brought a name gave 400 to the retry of a take that had aired. To that desk, a name of a later file and a slip of the pen look alike.

| option | against it |
| --- | --- |
| Ask the routers first, by the words | Their refusal uses up the number, so a client could no longer mend a slip and send it again. To forget such refusals is a change of the state machine. |
| Hold every error for a round trip | Every mistake would be slow, and would need the routers to be told at all. |
| **`unknown`, while the desk has heard of a later version or hears no router** | Built. A slip at such a desk is `unknown` too, with the error's words as its reason. |

A desk learns that it is cut off within 2 s, so the fault is left for that long. The test is the case `retry_at_a_desk_that_lacks_the_name`.
