# The mends for held-up commands had holes, and made new bugs

**Found by** the check of clients' records, reading those mends. Each showed on real processes, and passed without its trigger.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A retry undid a newer undated command of its socket: a cancelled booking aired, and a lock was opened. | [Whatever came later on a connection](bug-held-up-by-the-wrong-press.md) counted as newer. A retry is not. | A retry does not count: one with a lower number than its sender's undated command, one that this desk has called `unknown`, or a booking that the cancel names. | `HeldUp.ARetry*`, `HeldUp.*ThatNamesIt*`, `Dates.ARetry*` |
| A held-up booking aired after an acknowledged cancel of its frame. | A cancel was [remembered](bug-booking-outlived-its-cancel.md) only if it found nothing. This one had found another output's booking. | Every cancel is remembered. | `HeldUp.ABookingGivesWayToACancelOfItsFrameThatFoundAnother` |
| Half of a held-up preview undid its sender's newer clear. | A clear was dated only on the levels where its sender had a preview. | Each output keeps the last such clear, with its sender. | `HeldUpPreview.UndoesNoNewerClearOfItsSender` |
| A live take got the frame of the exact take before it. | It [passed that booking](bug-exact-take-behind-a-cold-one.md), which was waiting for its backlog. | It passes only if it will land sooner than all that wait. | `BehindAColdTake.ThatIsExactALiveTakeLeavesItsFrame*` |
| A desk on a fast host read fresh commands by the old show file. | It dated [the reload](bug-names-swapped-under-a-command.md) by the host's clock, before the lock. | It keeps the reload's age, and turns that into a frame for each command. | `panel-truth.test.js` |
| A retry under a number that such a desk had given got later commands refused. | "[Such a command goes nowhere](bug-numbers-from-a-fast-host.md)" was false: its answer hands the number out. | Those numbers have a sender of their own, with `#` for `@`. | `Names.ARetryOfWhatAFastDeskNumberedHoldsUpNothing` |
| A locked-out operator's cancel stopped the holder's booking. | Nothing said whose cancel it was. | Under a lock, only the holder's cancels count, and those from before the lock. | `HeldUp.ABookingGivesWayToNoCancelThatALockKeptOut` |
| After the schedule was wound back, an old cancel refused fresh bookings for an hour. | Only a new rate cleared the cancels. | Every cold start does. | `HeldUp.NoCancelOutlastsAColdStart` |

Two ways to keep clears were set aside. One for each sender could make a state too large to send. Dating every level would refuse another's preview of an empty layer.
So a clear that is not the last sender's stands against everybody's older previews, which errs toward a refusal.

**Wrong guesses.** The first mend for retries let only a higher number of the same sender count as later. The console test then aired a wrong camera: a client that numbers some
commands and not others has two senders, so its later preview was refused. The first mend for exact takes looked only at the nearest booking, and missed one behind another.
The second mend for retries gave them no connection at all, so of two that were retried in order the later was refused. They now share one: `Dates.RetriesKeep*`.

**Cost.** Two entries in the store for each cancel, for 30 s, and a few more numbers for each output. A desk keeps its last 6,000 `unknown` commands.

**Left.** A retry whose first try the desk never saw, behind an undated lock, preview or cancel by frame from another sender on that socket, has the same bytes as a later command
that was held up. It undoes that command. Both readings were built, and each aired something wrong. [The socket's age](bug-retry-on-a-new-socket.md) now tells most of them apart. `retry_at_the_same_desk_undoes_a_lock` shows it. Date every command.
