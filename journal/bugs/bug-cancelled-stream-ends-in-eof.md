# A cancelled stream can drop messages and end in io.EOF

**Who found it:** a model reading the code.

**How it showed:** not seen on a running cluster. Of the streams that carry data, only `ReadFile` ends normally, and its receivers verify what arrives, so no answer was truncated.

**Cause:** a stream discards the messages that arrive after its context has ended. gRPC could still receive the server's status before it noticed that end.

**Fix:** such a stream ends with the error of its context.

**Test:** `TestCancelledStreamDoesNotEndInEOF`.

**Cost:** none.
