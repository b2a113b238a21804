# An export plus the feed left referring_domains wrong

**Found by** a model testing the views.

**How it showed.** A copy had 0 referring domains for 2,000 domains that had 1.

**Cause.** The export listed only domains with a nonzero counter. While the second stage lags, a domain can have referring domains and no counter. If the link returned within the first batch, the feed had no event for that field.

**Fix.** The export joins both tables, and has each domain that is in either. The guide's rule for deleting a row includes the field.

**Test.** `TestExportHasDomainsWhoseOnlyFieldIsTheirReferrers`.

**Later change.** These rows [start at `upgrade finalize`](bug-releases-export-different-domain-rows.md).
