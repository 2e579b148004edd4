# Thin copies lost frames to slow routers

**Found by** the test of the media plane, in two live drills.

**How it showed.** In a hub of five routers, two that ran nothing became 400 ms slow. A production on the other three repeated 380 and 520 frames of 750.
In a hub with another production's far standby, one slow router cost 24 frames in 99 warm cuts. With 40 ms less delay, where copies were not thin, neither lost a frame.

**Cause.** A [thin copy](thin-copies.md) had only enough parity for small holes, and counted on resends. That needs a replica that asks in time, and holders that are quick.
A gateway knows neither. A standby puts off asking, a slow router still answers probes, and resends are capped at a tenth of what is sent.
The same went wrong when two outputs swapped a camera just as a replica died.

**Fix.** Thin copies are gone. Every copy outlives one failure with no resend. **b50d400b is the last release that had them.**

A carried camera is still spread over three routers, even if two of them are slow and run nothing. In two simulated drills that cost no frame, so it was left as it is.

**Tests.** `Bytes.ACameraOnAirHasItsFullParity*` and `Holders.*`.

**Cost.** It falls only on hubs whose delay had time for two resends. `framelock check` always sized links for the larger figures.

| times the bytes that are shown | b50d400b | now |
| --- | --- | --- |
| a camera of 300 Mbit/s on air, on four paths, by its rows | 1.52 | 2.15 |
| the same on two paths | 2.52 | 2.86 |
| `drills/six-routers.toml`, measured in the simulator | 1.68 | 2.27 |

**The wrong guess** was that `code_risk` had shown thin copies to be as safe. It models a death that the gateway learns of within ten frames. A slow router never dies.
