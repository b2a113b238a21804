# An export deletes a pages.jsonl that no export wrote

**Who found it:** a model testing the commands' guards.

**How it showed:** `export --files domains` removed the crawl's input, and exited with 0.

**Cause:** it removed all seven names without a check.

**Fix:** before it publishes, an export records the size and the checksum of the first 64 KiB of each file. It refuses a directory with any other file of those names, at its start and again before it publishes. Without a record, as after v0.4.0, it goes by the layout of the first line, and accepts `pages.jsonl` only without HTML and beside another exported file.

**Test:** `TestExportReplacesOnlyTheFilesOfAnExport`.

**Cost:** one hidden file. A file that was edited, or that `--files pages` of v0.4.0 wrote, must be moved first.

Content alone was not enough: exported pages are in the input format.

An input [beside an unrecorded export](bug-export-deletes-input-beside-unrecorded-export.md) was fixed later.
