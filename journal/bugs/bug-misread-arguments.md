# Commands succeeded with arguments that they had misread

| Input | What happened |
|---|---|
| `backup --output-dir s3://b/x`, `=~/x`, or a missing value before `--json` | A backup in the local directory `s3:`, `~` or `--json` |
| `--endpoint "$UNSET"`, `--checkpoint "$UNSET"` | The default cluster, no checkpoint |
| `export --domain a --domain b` | Only `b` |
| `--gc-retention 0` | 10 minutes |
| `--memory 1,5GiB` | 15 GiB |
| `generate --start 010` | Change 8 |
| `curl -d dry_run=true '…/v1/expire?…'` | The body was skipped, and the pages were deleted. |
| `metadata`, `noindex` or `declared_canonical_url` on a `not_modified` line | Counted as committed; the page kept its old values. |
| `last_seen_at` on a `not_modified` line | Ignored, so `expire` could delete a page that had been seen. |

**Fix.** Numbers are decimal, and the later time of a sighting counts. Each other input is rejected. One function checks the arguments of all commands, and finds the paths by their names in the help text.

Two options were not built. Rejecting every repeated flag would break the systemd units, whose environment file appends overrides. Storing the metadata of a sighting would need a third versioned cell for each page to keep the order of arrival irrelevant. A deletion or redirect with `metadata` is still accepted: it leaves no stale value, and its rejection would keep the page's links.

**Tests.** `TestEveryPathArgumentRejectsRemoteLocations`, `TestArgumentsThatWouldBeMisreadAreRejected`, `TestZeroPaddedNumbersAreDecimal`, `TestParametersInABodyAreRejected`, `TestDeclarations`, `TestNotModifiedRecordHasTheLaterOfItsTimes`.
