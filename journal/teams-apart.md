# One team's production must not touch another's

## The problem
A plant with many productions at once showed five ways in which one harms another.

| what was done | what happened |
| --- | --- |
| The early match in `gallery1` ended, and the late match took the name | The early team's token cut it |
| One production set `on_air = true` | Outputs on air fell from 200 to 7 |
| One production was removed | First and standby swapped on 154 of 191 other outputs |
| A production gained an output, or left | Every later panel number would move, so the file was refused |
| A production's routers were dead | No camera could be removed without `--force`, which overrules everyone |

## Tokens
| option | why not |
| --- | --- |
| Withdraw a production's tokens as it is removed | A token may have other productions, and the team could no longer read its log. The catalogue's routers would have to edit tokens |
| Store `Production::added` in the token | A token is often issued before its production is applied, when that number is unknown. Older tokens would have to mean "any", for ever |
| Compare the time of issue with the time of the removal | It rests on two hosts' clocks, seconds apart in a quick turn-round |
| **Count the endings of each name** | Chosen |

A version counts how many productions of each name have been removed, and a token notes that count as it is issued. It is for the next production of the name, whether or not
that has begun. Both counts are zero in all that 5.0.0 stored, so its tokens work until their production first ends. A machine with a stale version issues a count that is too low, so its token
is refused, and never too wide. The desk narrows each grant in one place, as its show changes, so no route has a check of its own.

Open: the as-run log is kept by name, so the later team can read the earlier one's cuts. A catalogue that is ordered from a folder with no note of the version loses the counts.

## Defaults
`on_air` now looks only at its own production. The standby's turn and the panels' numbers are chosen as before, and then pinned. Taking the turn from the name's hash would need no pin,
but would swap half of all running shows' replicas at the upgrade.

A version of 5.0.0 has none of these pins, and is read by the old rules. The first new text pins what the *old* text gave. Pinning at once was the first plan, but the same file would then have made
a new version.

Two things were kept on purpose:
- A venue's lamps follow only productions that name an output on air. `examples/match-day.toml` relied on one production silencing another, and so may many files. With this rule no venue's lamp changes.
- Initial cameras are still dealt across productions. They matter only as an output begins, and no later file cuts it.

A freed number is given out again, as 5.0.0 did when one output took another's place. Never reusing it would run past SW-P-08's 1,024 plain numbers within weeks.

## A dead production still bars a removal
No fix is possible. In one run the production acknowledged a booking of the camera just before its routers died, and in the other it did not. Only those disks differ. Asking the gateway whether
the camera is wanted tells nothing of a booking. So the catalogue refuses, and `--force-on` narrows the override to that production. Listing `venues` keeps it from being asked at all.

## Too few workers
Workers are pinned, so a plant that gained a 32-camera UHD final kept one on each router, and `check` found no mistake. The sizing rule half fills a worker. Fewer than it gives is now a warning,
and fewer than half is a mistake, which `apply` makes only with `--restart`. That counts them afresh.

## Commands from another machine
An undated command that the network held up looks like a fresh one ([commands-expire](commands-expire.md#what-cannot-be-helped)). The API now refuses it unless it comes from loopback, where no network
lies between, or its token allows it. A relay on the desk's own machine, and an SW-P-08 panel, remain: a held command and a fresh one have the same bytes.
