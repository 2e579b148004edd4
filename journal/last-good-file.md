# The last good show file

[A saved version](a-node-and-its-files.md) has replaced this.

## The problem

A reload that is refused leaves the bad file on disk. In 1.0.0 a node that then died could not start on it, and `up` stopped the whole show. A file
that was sound but not allowed on air, such as one with another MTU, was worse: the node started on it, at odds with its peers.

## Options

These were weighed. Only the last two were built, and the last is in use.

| a node starts on its copy | what is wrong with that |
| --- | --- |
| only if the file does not parse | It misses the sound file that is not allowed on air. |
| whenever the file could not be reloaded over the copy | The frame rate could never be changed, even with the whole show stopped. |
| the same, but only after a crash | After a power cut, a change made in the dark is ignored. |
| if the file does not parse, or if the node refused this very text and has not been stopped in good order since (d6471da) | One node that is restarted by hand takes the new file, under `show_differs`. So does one that crashes before any reload. |
| whenever a reload would refuse the file, unless the routers run it, or the node was stopped in good order and they are not on air on the copy | A change made during a power cut needs an orderly stop and start. A node that is cut off as it is restarted by hand takes the file. |

A node cannot tell whether the whole show has been stopped, so it asks the routers. It does not ask if its own addresses change, since the old ones may be another node's
by now, or if the files differ only in what the digest leaves out. A node that stays on its copy keeps asking, and takes the file when two routers have. If no reload
leads there, it starts again inside its process.

A crash does not count if the copy's stores or hosts have moved: see [bug-held-on-a-copy-that-cannot-work.md](bug-held-on-a-copy-that-cannot-work.md).

A change that only asks for this node's restart, as for a new address, is allowed on air, so that restart takes the new file.

The copy is not in the show's `stores`, since that may be the line that is broken. It is in the folder that systemd gives the unit, or else beside the show file.

## Left: a slow start

After a power cut with an edit that drops a source, every node asks for 2 s, since none answers until it has chosen its file. The cold start then waits 1.5 s for a dead spare.
Pictures came back in 4.3 to 4.5 s in six starts, and in 2.5 s without the edit. No fix has been tried: each wait guards against a second schedule.
`slow_start_with_an_edit_and_a_dead_spare` is expected to fail.
