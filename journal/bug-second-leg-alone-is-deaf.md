# Switching off a first leg by NMOS took a camera off air

**Found by** the clients' test, at a gateway with `rtp_bind` whose camera had a wildcard for its second leg.

**Cause.** A second leg that is left alone takes the first's place, and was then bound to `rtp_bind`, on the other network.

**Fix.** First legs are given that address before the connections are applied, and nothing is given it afterwards.

**Test.** `NmosInput.ASecondLegThatIsLeftAloneIsNotBoundToTheFirstsNetwork`.

**Cost.** None.
