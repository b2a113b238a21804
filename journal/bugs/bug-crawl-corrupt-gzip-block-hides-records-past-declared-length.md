# A corrupt member inside a record hid the records after it

**Found by** a model testing the fixes of the crawl readers.

**Symptom.** In a file of 64 KB members, one wrong checksum cost 86 intact records.

**Cause.** The declared end of the damaged record was an offset in the decoded stream, which omits the lost member.

**Fix.** The end moves back by the decoded length of a member whose checksum is wrong. A member that cannot be decoded has no known length, and still counts as empty: a guess could expose the records of a download.

**Tests.** `TestCorruptMemberInsideRecordHidesNoRecordPastItsDeclaredLength`.
