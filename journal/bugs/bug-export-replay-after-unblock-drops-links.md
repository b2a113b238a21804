# An export from during a block dropped links after `unblock`

**Found by** a model fixing [the same loss during the block](bug-operator-export-replay-erases-hidden-links.md).

**Symptom.** After `block`, `export`, `unblock` and an ingest of `pages.jsonl`, a page lost the links that had been hidden. A replay of the original record did not bring them back, in that cluster or in one that was loaded from the export.

**Cause.** The exported line has the page's fetch time and only some of its links, and nothing told it from another fetch at that instant. Ties compare links one by one, so the shorter list won whenever a hidden link sorted before a visible one.

**Fix.** A page that hides links is read with `OmitsLinks`, which exports write as `omits_links`. A marked version loses the tie against an unmarked one, and of two marked ones the one with more links wins. The order stays total, and is unchanged among unmarked versions.

An ingested mark is stored, or the order of arrival would matter. The header has no free flag, so such a page has the existing form of one with hidden links, and the `truncated` flag of the hidden part holds the mark. Those bytes are valid in schema 2, which therefore keeps its number.

| Rejected option | Drawback |
|---|---|
| A list loses to its supersets | Together with the documented order it is not transitive. |
| Compare the number of links first | It changes the winners that released versions have stored. |
| A page remembers which links it once hid | It does not help a cluster that gets the export before the original. |

**Tests.** `TestExportFromDuringBlockKeepsLinksAfterUnblock`, `TestVersionWithMoreOfThePageLinksWinsOverExportedLine`, `TestExportMarksPagesWithHiddenLinks`.

**Cost.** A field in `pages.jsonl` and a column in `pages.parquet`. A page that was ingested with the mark has 13 more bytes and a row in `hidden_links`, so each `unblock` visits it. Exports of earlier releases have no mark, and are recognized only while the links are hidden.
