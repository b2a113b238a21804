# Exports omit `last_seen_at` for all but tiny pages

**Who found it:** a model testing the views.

**How it showed:** `page` showed a sighting for 100 of 100 pages, and `pages.jsonl` for none. In a copy loaded from that export, `expire` deleted them all.

**Cause:** `joinNotModifiedRecords` expected the indexed version before the sighting. A bulk scan has no order within a row, and yields a copied cell last. Only versions under 64 bytes are not copies, and the tests had only those.

**Fix:** both cells are held until the row ends. The other users of `ScanRowPages` decode each entry by itself.

**Test:** `TestPageScansHaveNotModifiedRecordsOfSmallAndLargePages`.

**Cost:** none.
