# Incidents merged unlike faults, and made light of a stop

**Found by** the trial of the console in a browser.

**How it showed.** A broken recorder was told as "No taker". An orderly stop cost "nothing on air", or made two rows. Nothing said what an order may have lost. Two nodes that failed 4 s apart were one incident.

**Cause.** Episodes were grouped by place and start alone, and a stop was a matter of set-up with no tie to the outage.

**Fix.** Sidecars group by kind. Nodes must go together or return together. A stop joins the outage that others saw, or else costs all of its time. An order leaves its warning in the remedy.

**Test.** `TwoFaults.OfTwoSidecars*`, `TwoFaults.ASecondFault*`, `OneFault.AnOrderlyStop*` and `OneFault.AStartThatNeededAnOrder*`.

**Cost.** Nothing that was measured.
