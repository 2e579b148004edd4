# Own recording folder is ignored

Found by the test of changing a show. A receiver ignored the recording `folder` in its copy.

**Cause.** The list of own settings lacked folders and passphrase files.

**Fix.** It has them now.

**Test.** `tests/known_bugs/cases/own_recording_folder_is_ignored.py`.

**Cost.** Such a setting can no longer be changed by `apply` alone.
