# The filters of `inlinks` are wrong with `--follow-redirects`

**Who found it:** a model testing the views.

**How it showed:** `--per-domain 1` listed four links of one domain, and `--external` listed an internal link.

**Cause:** each URL of the redirect tree had its own counts and target domain.

**Fix:** all scans share both. A later page counts the lists of the earlier URLs: short ones whole, long ones by a seek for each domain.

**Test:** `TestFiltersApplyToAllLinksThroughRedirects`.

**Cost:** with `--per-domain`, later pages read the earlier lists again.
