# Tokens that worked when they should not

**Found by** the test of the clients' record and of the operator's tools, and in part known before.

## One that was deleted from `tokens.json`

**Cause.** Nodes save what they learn, and a file that lacks a token may only be an older one.

**Fix.** The command ends the file with an index of the tokens in it. One that the index has, and the file lacks, is withdrawn. A backup has its own index, so
restoring it withdraws nothing. Having each node compare the file with the last that it read was not built: a restored backup would withdraw every later token.

**Tests.** `TokenFiles.DeletingATokensEntryWithdrawsIt` and `TokenFiles.AFileThatIsRestoredOrLostWithdrawsNoToken`.

**Cost.** A file from an earlier release has no index until the next `token add` or `token withdraw`.

## One named `fallback`

**Cause.** Only new names were checked, so an old token's cuts passed for automatic ones, or for a panel's.

**Fix.** Such a name is read as `fallback (token)`. Refusing the token would lock its operator out at an upgrade.

**Test.** `TokenFiles.AnOldTokenDoesNotPassForAutomaticCutsOrAPanel`.

**Cost.** That operator's locks and pages stay under the old name.

## What was not changed

- **A withdrawal across a break between hubs** [cannot arrive](tokens.md#what-it-cannot-do). The command says so.
- **An expired token after going back to `5b4627a`.** That build reads only a token's rights and whether it is withdrawn, and the token may expire after going back.
  So the file could only deny it every token that has `--days`, which would lock out those that are still good. The upgrade steps say to withdraw them first.
- **`engineer.token` is in clear, and never expires.** It lies in the secrets folder, with the same mode as `tokens.json`. Whoever can read it there can
  also run `framelock token add`. An expiry would guard nothing, and would stop the command line in the middle of a show.
