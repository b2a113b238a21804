# An upgraded index lists PDFs as `gone`

**Who found it:** a model testing the views.

**How it showed:** `top urls --state gone` has working PDFs, also after a replay.

**Cause:** a tombstone of v0.3.0 has the encoding of `gone`, which wins the tie against `non_html`.

**Fix:** none; open as `earlier-tombstone-stays-gone`. It needs a new encoding for an explicit `gone`, or another documented order. Neither was tried.

**Test:** `TestReplayCorrectsReasonOfEarlierTombstone`, expected to fail.

**Cost:** none.
