# Data went by its field bits, whatever the picture was

**Found by** both tests of connectors. With field bits on a progressive camera, 53 of 150 frames lacked their own data. With none on an
interlaced camera, 0 of 99 captions aired, and every timecode was on the wrong frame.

**Cause.** The input did not know the camera's scan.

**Fix.** It does now. A progressive camera's bits are ignored. An interlaced camera's packet with no bits is of the second field if it is
stamped half a period into a frame, by the pictures' timestamps. Counting from the data's own first packet was not built: it would swap the
fields for good if that packet was of a second field.

**Test.** `DataIn.FieldBitsMeanNothingOnAProgressivePicture` and `DataIn.FieldsThatAreNotNamedAreKnownByTheirTimestamps`.

**Cost.** A frame of unnamed fields goes on when the next begins, not at its last packet.
