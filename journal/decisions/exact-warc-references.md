# WARC records are resolved only by exact references

**Problem.** v0.5.0 guessed a response's request from ten-minute intervals and a 25-hour horizon, and a 304's original from validators and later revisits. It committed the guess at the true record's rank, so a rerun only tied with it. Where it did not guess, it skipped an intact page and exited with 0. Six known wrong answers had this cause.

**Decision.** A record is joined only with a record that it names. Everything else can only refuse it, and a refusal is a rejection: exit code 1, with the position, the cause and `--assume-get`.

## Requests

1. **By ID.** One record names the other in `WARC-Concurrent-To`, in any file or pipe of the ingest, of any partition. Every file is searched to its end.
2. **By URL and date.** The standard gives all records of one capture the same `WARC-Date`. So the remaining requests and responses with one normalized URL and one date belong together.
   pywb replaces a response with a revisit that has a new ID and a later date, so a revisit takes the date of an unlinked request that directly follows it and has its URL.
3. **Otherwise a response counts as one to a GET,** so files without requests need no flag.

A response that no ID links is rejected if it would change a page, and:

| Reason | Doubt |
|---|---|
| `request_ambiguous` | The requests with its URL and date disagree, or are fewer than the responses and not GETs. |
| `request_ambiguous` | Its URL has a request that neither rule matches, at any date, and a request of another kind that no ID links. |
| `request_missing` | Its URL has too few requests, and its file records requests and may have lost one: the response names another record, or is the cut pair at an end of the file, or the file is damaged or interleaves its pairs. |
| `request_missing` | Its URL has too few requests, and some input has unread bytes that may hold one: a damaged request, a range of several records, a damaged ZIP entry, or an unrecognized format. A file with responses and no requests hides none, nor does damage between two linked pairs. |

Rule 2 is exact if every request of the URL is matched. No response precedes its request, so the earliest date's responses answer that date's requests, and so on by induction. One unmatched or lost request breaks the induction, which is why it puts all unlinked responses of its URL in doubt.

`--assume-get` keeps rules 1 and 2, and reads every other response as one to a GET.

## Revisits

- A revisit with its own HTTP header takes only a body: from the record that it names by ID, from any record with its payload digest, or from the only one with the URL and date that it names.
- A 304, or a revisit without a header, takes the response to a GET that it names by ID, or by URL and date. It takes none if the ETags or digests differ, if any input is unreadable, or if a later fetch of its URL has other directives than that response. From another URL it takes only a page without directives. It follows no chain.
- Any other revisit is a not-modified record, and is counted and reported as `revisit_unresolved`.

A 304 can name an older record with the same body while the latest fetch, with other directives, is not in the input. That input is, byte for byte, a crawl without that fetch, so no reader can tell.

## Options that lost

| Option | Why not |
|---|---|
| Require `--assume-get` for files without requests | Every other reader accepts them, and index extracts have no requests. |
| Pair adjacent records with one URL | Without IDs, `GET POST response response` pairs both responses wrongly. The date is what the standard promises. |
| Stop the search of a file that starts without requests | That was `requests-after-100-records-are-not-found`. |
| Log only the responses of files with requests | A POST would stay unmatched although a file without requests names it. That was `post-answered-in-other-file-skips-get`. |
| Follow a 304 through the revisit that it names | It needed a third pass and the search for later revisits. The named revisit is committed by itself, so the 304 adds only a date, unless a deletion lies between them. It is then reported as `revisit_unresolved`. |
| Never resolve a 304 | A page that had a temporary 404 would stay deleted, although the 304 names its content. |

## Comparison with v0.5.0

[The sample files](html-tree-from-library.md#comparison-with-v050) keep their pages. A generator also wrote 20,000 small gzip files with 80,135 fetches of known method: five styles of links, either order, equal or different dates in a pair, and half of the files cut or corrupt.

| | v0.5.0 | Now |
|---|---|---|
| Responses to a POST that are committed | 0 | 0 |
| Responses to a GET that are committed | 36,584 | 43,367 |
| Those absent, with exit code 0 | 6,096 | 13, in files that are cut exactly between two members |

7,304 pages are new: 6,900 name a third record, and 404 have no IDs and another request within ten minutes. 521 are now rejected. All have no IDs, and either damage or different dates in a pair.

The first version of these rules committed 3 responses to a POST in that run. Each pair had different dates and a damaged request, so a response had the date of the next GET. A date now counts only if its URL has a request for each response, or nothing suggests a lost one.

**Time.** `ingest` of 8,220 real pages (445 MB) that the index already had, on 16 cores, in three alternating runs. Each cell has the seconds of each run. The build has this release's other changes to input too.

| Input | v0.5.0 | Now |
|---|---|---|
| WARC with linked requests | 1.79, 1.53, 1.59 | 1.40, 1.37, 1.49 |
| WARC without requests | 1.85, 1.91, 2.00 | 1.55, 1.55, 2.05 |
| JSON Lines with `html` | 2.10, 2.15, 2.14 | 2.06, 2.10, 2.18 |

The host was shared, so this shows only that nothing became much slower. One cost is new, and was [measured later](../measurements/input-and-scheduler-checks.md): with `--partition`, each process now decompresses all files of a crawl without requests, where it read 100 records of each. Giving each process only its own paths avoids that.

## No program can commit an unlinked response before its pipe ends

Let a pipe have delivered one response, with an ID and no request. If it ends there, it is a file without requests, and the page must be committed. If a POST that names the ID follows, after any delay, the page must not be committed, and a commit cannot be taken back. Both streams have the same bytes so far. So the response waits, and the manual states that as a limit.

## The issues that this closed

| Issue | Now | Test |
|---|---|---|
| `undated-revisit-takes-older-fetch` | A not-modified record | `TestRevisitWithoutHeaderTakesNoFetchThatItDoesNotName`, `TestRevisitTakesNoNamedResponseThatContradictsIt` |
| `revisit-passes-over-fetch-of-unknown-method`, `headerless-revisit-takes-header-of-post` | A not-modified record | `TestRevisitWithoutHeaderTakesOnlyNamedResponseToGET`, `TestRevisitTakesNoHeaderOfOriginalWhoseRequestIsDamaged` |
| `cut-request-file-commits-post-response` | Rejected | `TestResponseIsNotCommittedWhileFileOfItsPOSTIsDamaged` |
| `requests-after-100-records-are-not-found` | `non_get` | `TestPOSTInOtherFileIsFoundAfterManyOtherRecords` |
| `post-answered-in-other-file-skips-get` | Committed | `TestOnlyUnmatchedPOSTLeavesLaterResponseInDoubt` |
| `endless-pipe-holds-unlinked-responses` | A limit | `TestOpenPipeHoldsResponseWithoutLinkedRequestUntilItEnds`, `TestLateRequestChangesOutcomeOfFirstResponse` |

A pipe that starts as JSON Lines is not awaited, since live crawlers keep such pipes open. WARC requests that `cat` appends to it are rejected with exit code 1, but put no response of another input in doubt.
