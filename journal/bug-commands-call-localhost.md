# Commands call their own machine

Found by the test of upkeep. With `listen = "0.0.0.0:PORT"`, an engineer's commands called `localhost`.

**Cause.** They guessed that they ran on the desk's machine.

**Fix.** They call the desk's `address`, unless the certificate is at hand and does not name it.

**Test.** `commands_call_localhost_for_a_wildcard_desk`.

**Cost.** A tunnel to such a desk may need `--desk`.
