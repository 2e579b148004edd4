# A held-up command gave way to one that it would not have undone

**Found by** the test of [the fix for held-up commands](bug-held-up-commands.md), which had caused it. A preview of layer 1 was refused for a newer one of
layer 2, so the take behind it aired the camera that it was to replace. A cancel by frame was refused for a newer booking of another frame.

**Cause.** The latest press of each kind is kept for the whole output.

**Fix.** A preview is obeyed if an older one still stands on each of its levels. A cancel is compared with the press of the booking that it finds, which
the remembered answers have. Nothing more is stored.

**Tests.** `HeldUp.*`.

**Left.** A standing preview is dated by when it turned warm, which is late with a delay of over a second. An empty level cannot be told from one that was
just cleared. In both cases, and for a clear, the command is still refused. And a dated booking that is held up together with an undated cancel before it is
refused as the older: the state does not say which connection a cancel came from.
