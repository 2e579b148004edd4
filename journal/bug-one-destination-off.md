# An output read as on air with one of its destinations off

**Found by** the console test, and left by [its fix](bug-destinations-that-differ.md).

**Cause.** Only a desk could say IN PART, and only of several receivers.

**Fix.** A receiver says it too. A fault that all viewers have still comes first, and a twin with a picture is better than one that is frozen.

**Tests.** `AirOfAReceiver.TellsOfOneDestination*`, `AirOfTwins.*DestinationOff*`. **Cost.** A spare destination that is kept off keeps the header red.
