# The console's search gives a false explanation or invented zeros

**Who found it:** a model trying the console in Chromium.

**How it showed:** a blocked URL with a live link said "No indexed page links to this URL". `https://apex.example,` and `https://https://apex.example/` gave zeros for the domains `apex.example,` and `https`.

**Cause:** the text assumed that no link is hidden, and the check for a plausible host ran only for input without a scheme.

**Fix:** the text names both causes, since a read token cannot list the blocks. An implausible host that the index does not have is refused, by name.

**Test:** `TestConsoleSearch`.

**Cost:** none.
