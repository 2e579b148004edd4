# A cancel got another production's answer

**Found by** the test of the core.

**How it showed.** A client cancelled one frame in two productions at once, under one number. Both got the first answer, so a refused cancel was told `ack`.

**Cause.** A cancel may name no output, and an answer names no production, so the desk took the two for tries of one command.

**Fix.** A cancel's fingerprint includes its production. Each production remembers its own numbers, so each obeys or refuses its own.

**Test.** `InFlight.OneNumberInTwoProductions*`. **Cost.** None.
