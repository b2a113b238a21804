# Revisions, deletion reasons and the bound of a revert

A page needed three more facts: a `revision`, so that a corrected parse replaces the original; a `deletion_reason`, so that a PDF is not listed as a broken link; and, for `revert`, the greatest revoked version. Stored pages had to keep their order, and a replay of their input had to write nothing.

## Encoding

| Option | Result |
|---|---|
| A new format byte, with the revision beside the fetch time | Rejected. A conditional write does not order values of different formats, so the first re-crawl of every page would take a transaction. Each page would also grow by 8 bytes. |
| An extension after the fetch time, present only if a field is not zero | Chosen. Other pages keep their bytes, so a replay is still identical to the store. The flag is the third bit of the kind, which only not-modified records had used, in another column. |

The store still compares only the fetch time. A revision therefore ties there, and is decided by a transaction for that page, like any other tie.

## Reasons of earlier tombstones

A block's tombstone already had a flag of its own, and reads as `blocked`. Nothing tells the others apart. A fifth value, "unknown", would not survive an export and its ingest, where a plain deletion means `gone`, and would hide every known 404 from the list of broken links. So they read as `gone`, until the next fetch.

That fixes the order on ties. The record of a PDF, now `non_html`, must lose against the tombstone that it left earlier. An earlier export's line for a blocked page, which reads as `gone`, must lose against `blocked`.

## The bound of a revert

| Option | Cost |
|---|---|
| A column of its own | Every conditional write reads a second cell, for the few pages that have one. |
| In the source version | None for other pages. Chosen. |

A reverted page has the revoked version's fetch time at the offset that the store compares. Extension flag `0x08` then adds the page's own fetch time, the revoked revision and a [generation](revert.md). An older version is superseded in the store, and one with the same time goes to a transaction, where it loses up to that revision. A later version replaces the page with its bound, which it implies.
