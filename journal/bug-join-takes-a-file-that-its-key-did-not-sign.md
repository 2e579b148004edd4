# Join takes a file that its key did not sign

Found by the test of upkeep. `join` took a file that another key had signed.

**Cause.** It compared only the show's id.

**Fix.** It checks the signatures and the number, as a running node does.

**Test.** `tests/known_bugs/cases/join_takes_a_file_that_its_key_did_not_sign.py`.

**Cost.** After `--new-key`, nobody can join until the next apply.
