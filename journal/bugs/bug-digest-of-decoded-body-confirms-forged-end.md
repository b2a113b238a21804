# A digest of the decoded body could confirm an end inside a download

**Found by** a model that read the search for the true end of a record.

**Symptom.** A response whose only digest is that of its decoded body, and whose stored body starts with those bytes, ended there. The records in the rest of the body were committed. No release had this search.

**Cause.** A site chooses both forms of its body, so that digest is no evidence about the stored bytes.

**Fix.** With a content or transfer coding and no block digest, only an end within 64 bytes of the declared one counts.

**Tests.** `TestDigestOfDecodedBodyConfirmsNoEarlierEnd`.
