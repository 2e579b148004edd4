# An `apply` mixed up SDP files, or ended both twin receivers

**Found by** the test of hand-offs and recordings, in plain use. The output had destinations that differ, as with `stamp = "playout"` beside a hand-off.
Removing one aborted its receivers, both twins at once. Adding one, or changing the delay, wrote other streams into the SDP files: a recorder then recorded nothing, and `sound.sdp` described a picture.

**Cause.** A flow keeps its old destinations until a frame names the new settings. `Sender` made a list of old and new for itself, but `describe` used that list's places in the new show's lists.
A session was then not written again unless it gained a stream.

**Fix.** The whole output is put together as it is being sent, for both twins, and only that is described. When a flow takes new settings, all its output's sessions are described again.
While a new twin has no leg for some flow, the files are left as they are. It costs a copy of one output at each change.

**Tests.** `SdpFiles.*`. Without the fix one aborts, and the other finds a picture in `sound.sdp`. No test has the new twin.
