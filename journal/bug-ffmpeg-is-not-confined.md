# ffmpeg parsed a stranger's stream with the gateway's rights

**Found by** reading the code. A listener with no passphrase takes any caller, and the gateway's user can read its bundle.

**Cause.** ffmpeg was an ordinary child.

**Fix.** Before it is run, Landlock leaves it only programs and libraries to read, and seccomp a list of calls with no sockets, signals or writing of files. Neither needs a privilege or a namespace, which the packaged units forbid. The sidecar's own reading of the stream has a fuzzer.

**Test.** `Confinement.*`. Every `Decoding` test runs ffmpeg so.

**Cost.** A Snap, or a script that runs an ffmpeg from outside the system's folders, no longer works. On a kernel with no Landlock, ffmpeg can still read the user's files.
