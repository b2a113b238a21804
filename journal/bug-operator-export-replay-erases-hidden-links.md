# Ingesting an export during a block erased the hidden links

**Found by** a model reading the code, and reproduced by one testing the operator's tools. After `block`, `export`, an ingest of `pages.jsonl` and `unblock`, a link stayed gone, and a replay of the original record did not bring it back.

**Cause.** An exported page has its fetch time and not its hidden links. Ties compare links one by one, so the shorter list wins whenever a hidden link sorts before a visible one.

**Fix.** A version that equals the stored one without some of its hidden links is a replay, and is not written.

**Still open.** If the line is ingested after `unblock`, nothing stored tells it from a different fetch at the same instant, and it wins the tie as documented. Two ways to end that were examined and not built:

| Option | Drawback |
|---|---|
| A list loses to its supersets | Together with the documented order it is not transitive, so the order of arrival would matter. Comparing the number of links first is transitive, but changes the winners that released versions have stored, so a replay would change pages. |
| The export marks such a line, and a marked version loses ties | It needs a new input field and a new stored page format, whose flag bits are all in use. |

**Tests.** `TestExportedPageDoesNotReplaceHiddenLinks`. `TestExportFromDuringBlockKeepsLinksAfterUnblock` shows the open part.

**Cost.** Two more decodings when a version wins a tie against a page with hidden links.
