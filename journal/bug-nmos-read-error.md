# Two seconds of read errors lost the NMOS connections

**Found by.** The test of the fix for read errors.

**How it showed.** The whole file was set aside as damaged.

**Cause.** After a second of tries, the last failed read was taken for damage.

**Fix.** The file stays, and is read again each second. Until then the node uses the show file's addresses, and refuses changes.

**Test.** The case `nmos_connections_lost_to_a_passing_read_error`.
