# One wrong host moved the show by way of its hub's production

**Found by** the test of the media fixes. After a power cut one hub was back first. Its only timekeeper was an hour ahead, and its production began on that time.
The other hubs joined it, and aired their bookings at once.

**Cause.** Only a majority of all the timekeepers could overrule a guess, and a schedule made it final. The hub's other two routers had the right time, and no say.

**Fix.** No schedule starts without three routers, so three hosts are always there to ask. Until the time is confirmed, a timekeeper goes by most of the hosts that it hears.
If it hears no other hub, those include its own hub's other routers. A router whose host is against a guess waits 3 s before it joins, so that it is heard before a schedule can start.

| also thought of | why not |
| --- | --- |
| Let most timekeepers overrule a time on which a schedule runs | The first hub would leave the air for an hour, with its own bookings already aired. |
| Count a hub's other routers at all times | Hubs would count different hosts, and two could overrule each other for ever. |

**Test.** `Clock.OneWrongHostOfThreeRoutersThatStartAloneIsOverruledBeforeAllHaveLocked`.

**Cost.** Where most timekeepers are away or disagree, a router whose host is wrong starts 3 s later.

**Left.** Two wrong hosts of the three still set the time. So can one, if the only other timekeeper that runs is in another hub, since that is one against one.
