# Reset brings a withdrawn token back

Found by the test of upkeep. A withdrawn token cut again in the next show.

**Cause.** `reset` set the routers' copies of the tokens aside.

**Fix.** They stay. Only their withdrawals count in another show.

**Test.** `tests/known_bugs/cases/reset_brings_a_withdrawn_token_back.py`.

**Cost.** None.
