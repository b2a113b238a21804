# Shares of a chain and of its merged copy leave a gap

**Who found it:** a model testing backups.

**How it showed:** `restore --partition` took 1/2 from an increment and 2/2 from its merged copy. Both exited with 0, and a table had 3,500 of 4,000 rows.

**Cause:** the shares follow the files' sizes, which differ between the copies, and a receipt named only `I/N`.

**Fix:** the receipt's name has a digest of the division. The restore ends only with all receipts of one division, and otherwise names the partition to repeat.

**Test:** `TestRestoreDoesNotJoinTheSharesOfAChainAndItsMergedCopy`.

**Cost:** a share that v0.4.0 has restored must be run again, which skips its imported files.

**Rejected:** refusing any other copy than the first. If that has been pruned, the restore could never end.
