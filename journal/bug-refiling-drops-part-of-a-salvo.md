# An order under `schedule_ahead` deleted cuts from every log

**Found by.** The tests that check a record of requests.

**How it showed.** 1,050 cuts were made on clocks that were ahead. After the ordered start, 20 were on no router.

**Cause.** `AsRunFolder::refile` copied a page of 1,000 rows, and then deleted by time. Where a page ended within a salvo, the rest of that frame went uncopied. All three routers page alike.

**Fix.** It deletes by place, which is time and output, as it reads. A first try read on to the frame's end by row number, and failed: a page is in the order of places, which within a frame is another.

**Test.** `AsRunFolderTest.ASalvoThatIsDatedAheadIsFiledWholeThoughAPageEndsWithinIt`.

**Cost.** None. Rows that are already lost stay lost.
