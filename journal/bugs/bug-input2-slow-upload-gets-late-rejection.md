# A slow chunked upload got its rejection after 3 minutes

**Found** by a model that tested the fixes of crawl input. The documented limit is one minute.

**Cause.** net/http reads up to 256 KiB of an unread body before it sends a response on a connection that stays open.

**Fix.** The response has `Connection: close` if the body has not ended.

**Test.** `TestSlowUploadGetsItsRejectionAtTimeout` in `internal/gateway`, which measured 179 s of virtual time without the fix.

**Cost.** That connection is not reused.
