# A file took away a sound that a level followed

**Found by.** The tests of `apply`.

**How it showed.** A new format silenced the sound on air. A take during an apply lost its sound, and neither was refused.

**Cause.** Followed sounds had a check of their own, which ignored formats, and which commands and previews never met. It also passed over a booking that named only a picture.

**Fix.** `object_to` judges named and followed sources together, for every caller, by what `heard_on` gives under each file.

**Test.** `FollowedSound.*`.

**Cost.** More files are refused until a preview or booking is cleared.
