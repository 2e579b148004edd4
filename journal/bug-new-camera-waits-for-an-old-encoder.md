# A camera that was added again waited for its old encoder

**Found by** the test of the edges. A camera was removed, and added again for a later match. Its new encoder was ignored for good, under `rtp_two_senders`. It was new in 6.0.0.

**Cause.** `Holders` never forgot a flow, and its file was named for the show's name alone.

**Fix.** A gateway forgets the holders of flows that leave the show. In case it was off for both files, each record also has its source's life: the show's id, and the count of the file that added the source.
A running input whose life changes begins afresh. Nothing is saved or forgotten on the word of a provisional file. It costs nothing.

**Test.** `HoldersRecord.EndsWithItsCameraOrItsShow`. It tests the record. That a gateway passes the life was seen only with the finder's script.
