# Indented JSON bypasses the limit on large records

**Who found it:** a model reviewing the gateway.

**How it showed:** 32 uploads of indented pages of 16 MiB took a gateway with `--memory=1GiB` to 1.8 GiB. WARC files after a blank line took it to 3.6 GiB.

**Cause:** a detector guessed from the first byte and the line lengths whether a body could have a large record. It did not know the reader's formats.

**Fix:** the detector is gone. The reader asks for the slot when a record grows past 512 KiB, and when it finds compression, ZIP or WARC. The gateway peaked at 506 MiB.

**Test:** `TestExactlyTheLargeRecordsOfEachFormatNeedSlot`, which replaces the detector's test.

**Cost:** such uploads now wait for a slot, as others did.
