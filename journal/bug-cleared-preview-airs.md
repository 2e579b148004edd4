# A clear left a preview, and a take aired it

**Found by** the test of control. Two operators had previewed one output. One cleared it and got `ack`, and `take --preview` then aired the other's camera.

**Cause.** The machine guessed whose previews a clear meant: only the sender's, if it had any there, even one that had been replaced. The console needed that meaning, and the manual promised the other.

**Fix.** The command says which. A clear removes everyone's, unless it has `only_own`, which the console sends.

**Test.** `Previews.AClearLeavesNoneWhoeverSetThem`.

**Cost.** A console page from before the upgrade clears others' previews too, until it is reloaded.
