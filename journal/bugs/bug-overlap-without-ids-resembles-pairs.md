# Overlapping fetches without IDs can resemble plain pairs

**Found** by a model while it measured [the fix for overlapping POSTs](bug-input3-overlapping-posts-replace-page.md). The answer to a POST was committed as a page. It needs a writer without `WARC-Concurrent-To`, and two fetches of one URL at about the same time.

**Cause.** A response was released as soon as it formed a pair with a GET, although its own request could still follow.

**Fix.** Every response that is matched by URL waits until its group of records is closed. A later fetch of the URL does that, as do the end of the window or the stream. So that a live stream still commits, a group with a single pairing also closes once the dates of the stream have advanced by a minute. A timer was rejected, since a pause would then change an outcome. Holding pairs only in files would have left pipes and uploads wrong.

**Test.** `TestOverlappingFetchesWithoutIDsThatResemblePlainPairs` and `TestPairsWithoutIDsAreDeliveredOnceNoRequestCanFollow`.

**Cost.** Only for writers without `WARC-Concurrent-To`. A live stream commits a minute later, and its last pages wait for further records or its end. A GET is skipped if a POST of its URL that is dated no later follows it and fails.

**Measured** on 4,000 random crawls of each kind, with 2 to 7 fetches of two URLs, half of them POSTs and one in six failed:

| Crawl without IDs | Committed answers to a recorded POST, before | After | Skipped answers to a GET, before | After |
|---|---|---|---|---|
| No overlap or failure, either order | 0 | 0 | 0 | 0 |
| Request first, overlapping | 0 | 0 | 3,901 | 3,987 |
| The same without its first record | 69 | 38 | 2,686 | 2,781 |
| Each request right after its response | 0 | 0 | 981 | 1,619 |
| The same without its first record | 0 | 0 | 1,788 | 2,057 |
| Each request up to 0.3 s after its response | 60 | 0 | 1,746 | 2,484 |

## A file that lacks a request

Two crawls of one URL write the same bytes:

| Crawl | Previous file | This file |
|---|---|---|
| A POST, and then a GET | | `POST`, its response, `GET`, its response |
| A GET is answered during a POST, and a second GET fails | `GET` | `POST`, the response to the first GET, `GET`, the response to the POST |

[The rule that replaced the groups](../decisions/warc-request-pairing.md) skips both responses as `request_ambiguous`, and reports them. `TestOverlapAfterRotationHasBytesOfPlainPairs` builds both files.
