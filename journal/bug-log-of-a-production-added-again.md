# A move left behind the log of a production that was added again

**Found by** the test of records in moves.

**How it showed.** One file moved the show to another hub, and added a past production again there. The old routers were removed once they had no seat, and that production's earlier cuts went with them.

**Cause.** A log counted as past by its production's name. So the catalogue's seats did not wait for it, and the production's own seats began in the new hub.

**Fix.** A volume is past if its era is from before the production's last addition. The catalogue's routers keep such volumes, and its seats wait for them.

**Tests.** `LogInAMove.OfAProductionThatIsAddedAgain*`. They replace the case on real processes, which passed with the fix, but took 165 s.

**Cost.** The catalogue's routers hold those rows until they expire.
