# A router on another rate stopped all takes, and forged the log

**Found by** the operator's test. One router crashed, and came back on tomorrow's file. It joined the running schedule, emptied its peers' slots, and logged each cut again in 2017 or 2084.

**Cause.** A report did not say at what rate its frames were.

**Fix.** It does, and one at another rate is dropped before it touches the roster. Such a router costs what a dead one does. A schedule changes its rate only at a cold start of all three.

**Test.** `MemberTest.ReportsThatMakeNoSenseAreCounted`.

**Cost.** Two to five bytes in each report.
