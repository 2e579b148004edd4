# A panel's button came to cut another camera

**Found by** the test of a chief engineer's work, and the test of the edges. The freed number was a known limit.

| how it showed | cause | fix |
| --- | --- | --- |
| `swp08` was taken out and put back, and source 4 cut another camera. | The numbers were kept only while some desk used them. | Every version numbers everything. |
| A camera left, and its button cut the next that was added. | A newcomer took the lowest free number. | It takes a new one. A camera that returns has its own again. Past 1,023, which is all that plain SW-P-08 can name, it takes the one that has been free longest. |
| A venue was added last, and took the labels of one that was on air. | Labels are dealt in the order of numbers, and it had a low one. | Whatever takes another's number chooses last. |

Two more shapes of the last came from reading. A venue that left gave its letters to another, and so did one that a desk's productions could not use. Both now hold their labels, unseen.

**Not built.** Pinning each label would make every node deal them whenever it reads its file, and adds some 40 bytes a camera to each version. Only freed numbers carry a name now.

**Test.** `Succession.*`, `KeptDefaultsOfAShow.*`, and the mutants `a-freed-number-is-given-out-at-once` and `what-leaves-gives-up-its-labels`.

**Cost.** Numbers grow with each new name, up to 1,023. A panel with a smaller matrix needs `numbering` lists. At a desk with `swp08.productions`, a label that clashes with a hidden one changes once, at the upgrade.
Past 1,023, the labels of a number that is taken over are released, which can change one that had clashed with them.
