# A policer on the way to one hub was never found

**Found by** the work on policers, and left as a limit. The search needed loss on the way to every peer, so a gateway that sent to two hubs lost one's frames for good.

**Fix.** Each path still has one search. It is shown the loss of the **suspects**, the sites whose every peer loses more media than probes, and its limit holds for those together. Another site joins them after three lossy samples.

**Not built:** a search for each site. Behind a policer on the node's own line, each would judge its trial while the other still sent bursts.

**Tests.** `Policers.OneOnTheWayToOneHubIsFoundAndHoldsBackNoOther` had 350 repeats before. `Policers.OneOnTheVenuesOwnLineComesToHoldForAHubThatIsSentToLater` passed before too, and guards the joining.

**Left.** A policer that spares some machines of one site is not found. Two policers of different rates on one path share one limit.
Batches that vanish inside a site are not found, since nothing reports on a LAN's loss. No fix was tried: `Policers.KnownBugBatchesThatVanishInsideAHubAreNotFound`.
