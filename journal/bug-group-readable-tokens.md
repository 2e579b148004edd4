# A store that its group could read lost its tokens and withdrawals

**Found by.** The test of the operator's tools.

**How it showed.** After `chmod -R g+rwX` and a restart, a withdrawn token cut again.

**Cause.** A node passed over its copy as open to other users.

**Fix.** Copies hold only hashes, and are read whatever their modes. A damaged copy is still passed over.

**Test.** `TokenFiles.ACopyThatItsGroupCanRead*`.
