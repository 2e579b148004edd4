# A held-up command gave way to one that it would not have undone

**Found by** the test of [the fix for held-up commands](bug-held-up-commands.md), which had caused it. A preview of layer 1 was refused for a newer one of
layer 2, so the take behind it aired the camera that it was to replace. A cancel by frame was refused for a newer booking of another frame.

**Cause.** The latest press of each kind is kept for the whole output.

**Fix.** A preview is obeyed if an older one still stands on each of its levels. A cancel is compared with the press of the booking that it finds, which
the remembered answers have. Nothing more is stored.

**Tests.** `HeldUp.*`.

**Later.** That left clears and empty levels, so [presses are now kept by level](bug-held-up-by-the-wrong-press.md).
