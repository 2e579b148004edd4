# A trial's desk puts a new show's log in doubt

**Found by** the storage test. It is open.

**How it showed.** A trial ran with another name for its hub. The real show began on empty routers' stores, but the desk kept its own. Every export was 503, and emptying the desk then did not help.

**Cause.** The desk tells the routers [which three held the production before](bug-new-routers-vouch-for-a-log.md), and they save that.

**Why it stays.** A production whose routers have died, and which carries on at three new machines, leaves just the same on every disk that is left: empty routers with a new origin,
and a desk that remembers three other names. There the doubt is true. So no rule can end one without hiding the other.

| option, not built | why not |
| --- | --- |
| Save the origin with the line-up | The new machines draw a new one too. |
| Note a line-up only once it has had a cut | Most trials have cuts, and a desk may be off while a real show's are made. |
| Keep the doubt only in desks, so that emptying them ends it | A desk's new disk would then turn a true doubt into a silent gap. |
| Undo the earlier fix | A silent gap is worse than this refusal. |

**The cure.** Put the old names back on empty stores until `as_run_copying` is 0, or run once with the routers under the trial's names. docs/as-run.md has both.

**Tests.** `MoveToNewMachines.KnownBugADeskFromATrialPutsANewShowsLogInDoubt`, and `MoveToNewMachines.TheDoubtEndsIfTheOldRoutersArePutBackOnEmptyStores` for the first cure.
