# `verify` passed while links stayed hidden without a block

**Found by** a model testing the views. A page's `hl` row was missing during `unblock`, so the sweep missed the page. The repair restored the row and left the link hidden.

**Cause.** Verification looked for visible links that a block matches, and not for hidden links that none matches. A lost block leaves the same state.

**Fix.** It reports a hidden link that no block in any state matches. The repair indexes that page again, which shows the link.

**Test.** `TestLinkHiddenWithoutBlockIsVerifiedAndRepaired`.

**Cost.** Verification decodes each page with hidden links once more.
