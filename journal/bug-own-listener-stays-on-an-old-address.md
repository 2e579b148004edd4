# A machine's own `listen` did not follow its host name

**Found by** the test of the operator's tools. A desk with no copy of the file went back to its name's old address at the next `apply`, and restarts did not cure it.
A machine's own `metrics` stayed behind when its name moved. A desk that started while its own `listen` could not be looked up never listened.

**Cause.** A node noted these settings as IP addresses. Once the name had moved, the old address differed from the version's, and so passed for the machine's own choice.

**Fix.** The note has the name beside the address, for `listen`, `metrics`, SW-P-08 and NMOS. Such names are remembered and followed with the version's.

**Tests.** `NamedFolder.FollowsTheNameOfItsOwnMetrics*` and `NamedFolder.DoesNotGoBackToTheOldAddress*`.

**Cost.** A copy that has host names is parsed once more. A `bind` that only the machine's copy gives by name is still looked up only when the copy is read.
