# After jq 1.6, a rounded revision was accepted

**Found by** a model testing the clients.

**Symptom.** Two revisions in nanoseconds became equal, and the older one won.

**Cause.** jq 1.6 prints a rounded double as plain digits.

**Fix for exports and feeds.** From 2^53 on, they repeat a revision as the string `revision_digits` or `revoked_revision_digits`. A line whose number is the rounded form of its string is rejected. Without the number, the string counts, so a crawler can protect its own files too.

| Rejected option | Drawback |
|---|---|
| Export the revision itself as a string | It changes the type for existing consumers. |
| Let the string win | It silently undoes a program's `revision + 1`. |
| Reject each number that jq could have printed | It rejects valid files, such as revisions of whole seconds in nanoseconds. |

**Open for other files.** The rounded line is, byte for byte, a valid line that a crawler writes for another revision. A reader gives both the same result, so it can neither repair nor reject only one. v0.4.0 documents any integer as valid, so rejecting all numbers above 2^53 without `revision_digits` would break crawlers that follow its manual. No fix exists.

**Tests.** `TestExportedRevisionIsRejectedOnlyIfItWasRounded`. `TestRevisionsThatJQHasRoundedAreRejectedOrKeepTheirOrder` is marked as expected to fail.

**Cost.** About 40 bytes in such a line. A program that changes an exported revision to exactly its rounded form must remove the string.

**Closed** in v0.6.0 as a limit, since no program can fix it. jq 1.6 turns the revisions 1767225600000000001 and 1767225600000000002 into 1767225600000000000. That is also the exact time of a midnight in nanoseconds, which a crawler may send, so the rounded line is, byte for byte, a valid line. The order of the two originals is in neither. Rejecting every integer that jq could have printed would reject such valid revisions at random. `TestRevisionThatJQRoundsKeepsItsOrderAsDigits` checks the field that survives jq.
