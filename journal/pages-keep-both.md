# A save of a page stands until an edit that has seen it replaces it

**The problem.** Each page had a version, which was a time, and the highest stood. Two desks that read before either wrote both confirmed their save, and one was lost. So was one of two saves on the two sides
of a broken network, and a page that a spare's rehearsal had saved later. A hub that had missed an edit showed the old page as if it were the present one. Three tests were expected to fail.

| option | two desks at once | two sides of a break | one hub of two is dead |
| --- | --- | --- | --- |
| A majority of routers agrees on each edit | one is refused | one side is refused | no page can be read or saved, perhaps on air |
| A short claim at the routers | one is refused | one save is lost | works |
| Keep both | two pages | two pages | works |
| **Keep both, and let one router judge first** | one is refused | two pages | works, and is marked |

Only the last was built. The others fail on paper, by the rows above.

**Keeping both.** A book is a set of saves, and a set of the ids of saves that were replaced. To merge is to unite both. An edit replaces just the saves that it has read, so no clock decides what is lost.
Of two saves under one name the earlier is shown as `Goals (2)`, and the next edit saves it under that name. Otherwise it would turn into `Goals` when that was deleted.

Version vectors by desk were my first thought. They are wrong here: a desk keeps no state, so it can save twice through different routers without having seen its own first save, and the later count would cover the earlier.

**The judge.** Keeping both alone would turn a plain race into two pages, where a 409 lets the editor tick both edits. So an edit goes first to the router with the lowest id of those that answered, which takes it only if its book is
as it was read. Nothing depends on desks choosing the same judge. If the judge falls silent it may have taken the edit, so the desk writes to the rest, and cannot refuse.

**Old reads.** A save is confirmed on any two disks, so a reading can have missed one just when two routers or more did not answer. The answer then has `may_be_old`, and the console says so. A desk now keeps an idle link to spare routers too,
since two of those would have marked every answer. The mark does not cover a confirmed save of which one disk is lost and the other is away, within the second that copying takes.

**Earlier files** keep their own rule, by version, in `entries`. As plain saves, a router that was behind at the upgrade would have brought back an old page beside the new.

**Tests.** `PagesOfAnOperator.*`, with files of d6471da and d0140889. `PageBook.InAnyOrderOfEditsAndCopies*` plays 300 seeds of 40 steps on three books.

**Cost.** One more round trip for each edit. A book remembers its latest 500 replacements, about 12 kB by arithmetic. A router that misses more may bring an old page back beside the present one, and loses none.

## In the console

A tab whose page another had renamed or deleted saved it back unasked, since a missing page was taken as unchanged. It now says so, and a second press saves it as a new page. A tab that shows a renamed page follows it to
the new page that has most of its cameras. Pages have no id of their own, so a rename that also changes half of them is not followed.
