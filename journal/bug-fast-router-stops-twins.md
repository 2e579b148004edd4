# One router's fast clock stopped both twin gateways

**Found by** the media test. A router came back with its clock over a second ahead, and both gateways dropped every stream until it had locked again: 61 to 82 repeats.

**Cause.** A twin sends only while it has fresh news from the routers. It judged that by the latest date on any router's news, and a date in the future is not fresh.

**Fix.** It takes the date that is nearest its own time. It costs nothing.

**Test.** `TwinWatch.OneRoutersWrongClockHidesNoOthersNews`.
