# The manual disagreed with itself

**Found by** the reading of the manual against the brief, which listed 18 places. The test of the operator's tools found that 16 still stood, and one more.

| where | settled by |
| --- | --- |
| No page said how to restore a disk | That page, and its test |
| How long a retry gets its first answer, and which fields it needs; what a desk answers by itself; what an error may have changed; the CSV's `limit` | The words were mistaken. The program does what the fuller page said |
| Two failures and an acknowledged switch; two routers that have both restarted | The short forms were mistaken. [Two disks cannot start a show](two-disks-cannot-start.md) |
| The judge's 2 ms, its windows, and a late frame in a stall | The words hid that these are limits on the measurement |
| The one packet that is not authenticated; what nodes keep on disk | The words were mistaken |
| What slices save | `docs/media.md` was mistaken. It had left out the 1.7 ms of the parity, which `check` counts |
| A new `initial` on an output that has run | The words were mistaken. To obey it would cut a live output at a reload, with no take and no row in the log |
| A slow router's repeats; a wrong cut from a router that differs; unlike twin legs; a cut that airs and is not logged; a slow lock | Not settled. Each is a known issue, and the promise stands |

**A slow lock** was not attempted. A node cannot tell a longer route from a queue one way, so a shorter wait would trade the restart's time for a wrong instant.

**Cost.** None.
