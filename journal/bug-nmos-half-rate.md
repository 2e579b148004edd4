# NMOS refused a half-rate camera's own SDP file

**Found by.** The test of connectors.

**How it showed.** Its 25 frames a second got 400.

**Cause.** Every stream was given the show's rate.

**Fix.** Such an input has half of it. A connection saved under the show's rate keeps its addresses, and loses only its copy of the SDP file.

**Test.** The case `nmos_refuses_a_half_rate_cameras_own_sdp`.
