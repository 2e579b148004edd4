# A follower that was out of step read "follows"

**Found by** the trial of the console in a browser.

**How it showed.** After lock, cut and unlock, it stood beside another camera. Book and Salvos did not list it.

**Cause.** The row printed the setting.

**Fix.** It compares the two programs, leaving fallbacks out. The dialogs list followers.

**Test.** `tests/node/console-words.test.js`

**Cost.** Nothing that was measured.
