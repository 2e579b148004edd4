# A damaged copy of the tokens forgets withdrawals

Known from the reviews. With the routers' copies cut short, a desk that was set up from an old `tokens.json` let a withdrawn token in.

**Cause.** A node had its withdrawals in one file, and passed over it if it was damaged.

**Fix.** It keeps them in a second file too, and writes both again at each start.

**Test.** `damaged_copies_bring_a_token_back` and `TokenFiles.NoOneDamagedFile*`.

**Cost.** One more small write for each change. A store that loses both files is as a lost disk.
