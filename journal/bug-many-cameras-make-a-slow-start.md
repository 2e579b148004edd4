# With 16,000 cameras, a start missed its promised times

**Found by** the test of size.

**How it showed.** A router voted after 4.5 to 4.7 s, where 3 are promised. Pictures were back 6.5 to 7.7 s after a power cut, where 4 are.

**Cause.** A start read the file seven times or more: to find its home, to see that the saved version can be read, to look for the node in it, to compare the machine's copy, and to lay that over.
One reading took about 0.4 s, and its profile was flat.

**Fix.** While a node starts, or takes a version, each text is read once (`show/reading_memo.h`). That leaves two readings: the machine's copy and the version.
A memo for the whole process was not built, since a reading also depends on the machine's folders, and would keep a large show in memory for nothing.

**Test.** `ReadingMemo.*`. No test times a start. The finder's script gave 2.3 s and 3.1 s, in one run on a busy host.

**Cost.** One more copy of the show in memory, during the start.
