# Saved pages were lost

**Found by** the tests of the clients, the operator's tools and the record of clients under faults. Two of the ways were known.

| what was done | what was lost |
| --- | --- |
| Each router moved to a new disk in turn, as the manual says, while the operator did not look | all pages |
| One hub off during an edit, and the other hub off during the next | the first edit |
| A reload gave the next production other routers | all pages, though the old routers still had them |
| Two desks saved different pages of one operator in one moment | one of the edits |
| A 1,001st operator saved | the pages of the operator who had saved longest ago |

**Cause.** Only a desk copied pages, only when their operator looked, and only among the routers of the present productions. An operator's pages had one
version, and the highest won whole. That is sound only if every edit has read the one before, and two routers of six are no quorum.

**Fix.**

- Each page has its own version, and copies are merged page by page. A deleted page leaves a record.
- Routers copy from each other (`PageSync`): everything after either starts, and then what has changed, once a second. Every router takes part.
- A router answers no desk until it has read all the others' pages. After 2 s, those that are silent are not waited for, but it needs one.
- No operator's file is removed. Only someone who can issue tokens can add operators, so their number needs no limit here.

Files of format 1 open as they are, and are rewritten at their next change. They had no record of deletions, so merging two of them would bring
deleted pages back. A book therefore remembers the version of the old file that it came from, and only the newest one's pages count.

| considered, not built | why not |
| --- | --- |
| A majority of all routers for each edit | One hub's loss would stop edits in the other. |
| Keeping every record of a deletion | A client could grow a file without end. The latest 200 of each operator stay. A router that misses more may bring a page back, and loses none. |
| A link between every two routers | Routers already have links to the keepers of incidents, which pass pages on. |

**Tests.** `tests/access/pages_test.cpp`, with files that d6471da wrote in `tests/access/fixtures/pages-d6471da/`.

**Cost.** Each two linked routers exchange a question and an answer each way, once a second. After a start with a router down, pages wait 2 s.
Earlier releases take a file of format 2 for a damaged one.

**Left.** A hub that missed an edit, and is then alone, shows the page as it was before. It has heard just what it would have if the other hub had died
with no edit made, and then it must answer. Two edits of the same page through the API still end with the later.
