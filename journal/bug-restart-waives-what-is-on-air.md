# `apply --restart` took away the camera on air

**Found by.** The tests of `apply`.

**How it showed.** One file changed a production's layers, and removed a camera that another had on air. `--restart` applied both, and a locked output was cut.

**Cause.** One flag meant both that nodes may restart and that nothing is on air.

**Fix.** Only a node that starts after an orderly stop signs a file as off air.

**Test.** The case `restart_takes_away_the_camera_on_air`.

**Cost.** Such a file needs a cut first, or `--force`.
