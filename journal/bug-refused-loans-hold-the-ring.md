# Sends that the kernel refused to lock held a gateway's ring for good

**Found by** a review of the code. It was shown by a unit test on a real socket.

**How it showed.** Under a low `RLIMIT_MEMLOCK`, each try at lending held its chunk. A worker's ring would creep to 256 MB.

**Cause.** The kernel numbers the sends that it borrows, and a send that it refuses for lack of room takes no number. The worker counted it all the same, and waited for a notice that never came.

**Fix.** A send that fails with `ENOBUFS` or `EAGAIN` is not counted, and holds nothing. Any other failure may have taken a number, and is counted as before.

**Test.** `ZeroCopy.SendsThatTheKernelRefusesToLockHoldNothingThenOrLater`.

**Cost.** None.
