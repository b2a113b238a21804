# The console cannot page the inlinks of a long URL through nginx

**Who found it:** a model testing clients and connectors.

**How it showed:** page 2 of a URL of 4,022 bytes got 414.

**Cause:** the console put the URL and the cursor into the request line, which nginx limits to 8 KiB.

**Fix:** above 4 KiB it sends them in the body, as the commands do.

**Test:** `TestConsoleSearchesLongURLBehindPlainProxy`.

**Cost:** none.
