openapi: 3.1.0
info:
  title: Cutwater
  version: "1"
  summary: Ingest page changes, and query the link views that follow from them.
  description: |
    Every request is safe to repeat. An unknown or repeated query parameter is an
    error. Responses may gain fields. Timestamps are decimal strings, since they
    exceed the integers that JavaScript can hold. The schema of a JSON Lines body is
    an array with one item for each line.

    Each query reads one snapshot. By default that is a recent one at which the read
    waits for no writer. To read your own ingest, pass its `commit_timestamp` as
    `indexed_through`. Only `fresh` and a wait for `indexed_through` need the coordinators.

    An endpoint that takes no body accepts only an empty one, `{}` or `null`.
  license: {name: Apache 2.0, identifier: Apache-2.0}
servers:
  - url: /
security: [{token: [read]}]
tags:
  - {name: ingest, description: Submit page changes and wait until they are indexed.}
  - {name: queries, description: Read the views.}
  - {name: operations, description: Inspect and operate the cluster.}

paths:
  /v1/ingest:
    post:
      operationId: ingest
      security: [{token: [write]}]
      tags: [ingest]
      summary: Commit page changes
      description: |
        The body may have any length and is committed while it streams. Its format and
        compression are detected from its bytes, whatever its Content-Type, but a multipart
        form gets 400. A gzip member or zstd frame is committed only after its checksum has passed.

        Status 200 means that every valid record is committed, not that every record was
        valid: check `rejected`. After any other outcome, any subset of the records may be
        committed: send the body again.

        While changes arrive faster than they are indexed, responses are delayed by up to 1 s, and
        further requests get 429 before their body is parsed. `Retry-After` is when capacity is
        expected for them. If only some shards lag, a request gets 429 at its first page in one.
        An admitted request is slowed to the same rate, and while it has 8 MiB uncommitted. It also
        gets 429 if a shard stays overloaded for 5 s, or after waiting 10 s for large buffers or
        for bulk capacity. A page with over
        32 KiB of links waits for the indexing of earlier such pages.

        The pages of an unavailable shard wait for 10 s, and longer if they are large or the
        network is slow. The request is still read to its end, and then gets 503 with the
        number of such pages, one URL and the cause. The rejected rest of a damaged upload is
        also read: all of it with a Content-Length, and otherwise for up to a minute.
      parameters:
        - name: priority
          in: query
          description: |
            A `bulk` request is admitted only as fast as earlier ones are indexed, so that `live`
            ones stay fresh. It needs a Content-Length of at most 60 MiB.
          schema: {type: string, enum: [live, bulk], default: live}
        - name: assume_get
          in: query
          description: Reads a WARC response whose request is missing or ambiguous as a response to a GET.
          schema: {type: boolean, default: false}
        - name: ignore_digests
          in: query
          description: Reads WARC records that do not match their digests, or follow many zero bytes.
          schema: {type: boolean, default: false}
        - name: create_checkpoint
          in: query
          description: Adds `checkpoint` to the response, at the cost of a commit by the coordinators.
          schema: {type: boolean, default: false}
        - $ref: "#/components/parameters/timeout"
      requestBody:
        content:
          application/jsonl:
            schema: {type: array, items: {$ref: "#/components/schemas/PageChange"}}
          application/octet-stream:
            schema: {description: "JSON Lines, WARC or WAT; plain, gzip, zstd or WACZ."}
      responses:
        "200":
          description: Every valid record is committed.
          content: {application/json: {schema: {$ref: "#/components/schemas/IngestResponse"}}}
        "429": {$ref: "#/components/responses/RetryableError"}
        "503": {$ref: "#/components/responses/RetryableError"}
        default: {$ref: "#/components/responses/Error"}

  /v1/check-ingest:
    post:
      operationId: checkIngestCheckpoint
      security: [{token: [write]}]
      tags: [ingest]
      summary: Check that the index still has the records of an ingest request
      description: It answers 410 in another index, and after all data directories were rolled back to an earlier copy.
      parameters:
        - {name: checkpoint, in: query, required: true, description: The `checkpoint` of that request's response., schema: {$ref: "#/components/schemas/Token"}}
        - $ref: "#/components/parameters/timeout"
      responses:
        "200":
          description: The index has the records.
          content: {application/json: {schema: {$ref: "#/components/schemas/IngestCheckResponse"}}}
        "429": {$ref: "#/components/responses/RetryableError"}
        "503": {$ref: "#/components/responses/RetryableError"}
        default: {$ref: "#/components/responses/Error"}

  /v1/blocks/version:
    get:
      operationId: getBlockListVersion
      security: [{token: [write]}]
      tags: [ingest]
      summary: Get a value that changes with each block and unblock
      description: A loader that read it before it sent blocked pages need not send them again while it is unchanged.
      parameters:
        - $ref: "#/components/parameters/timeout"
      responses:
        "200":
          description: The version at a new snapshot.
          content: {application/json: {schema: {$ref: "#/components/schemas/BlockListVersion"}}}
        "429": {$ref: "#/components/responses/RetryableError"}
        "503": {$ref: "#/components/responses/RetryableError"}
        default: {$ref: "#/components/responses/Error"}

  /v1/wait:
    post:
      operationId: waitUntilIndexed
      tags: [ingest]
      summary: Wait until committed changes are indexed
      description: |
        Returns once default queries on this gateway show the changes. For the same
        guarantee on another gateway, pass the returned `snapshot` as `min_snapshot`.
      parameters:
        - name: through
          in: query
          description: Wait for the changes at or below this timestamp. The default, also for 0, is all that were committed before the call.
          schema: {$ref: "#/components/schemas/Token"}
        - name: skip_ranking_views
          in: query
          description: Wait neither for the ranking views nor for their fill.
          schema: {type: boolean, default: false}
        - $ref: "#/components/parameters/index_id"
        - $ref: "#/components/parameters/timeout"
      responses:
        "200":
          description: The changes are indexed.
          content: {application/json: {schema: {$ref: "#/components/schemas/WaitResponse"}}}
        "429": {$ref: "#/components/responses/RetryableError"}
        "503": {$ref: "#/components/responses/RetryableError"}
        default: {$ref: "#/components/responses/Error"}

  /v1/count:
    get:
      operationId: getCount
      tags: [queries]
      summary: Count the links to a URL
      parameters:
        - $ref: "#/components/parameters/url"
        - $ref: "#/components/parameters/follow_redirects"
        - $ref: "#/components/parameters/fresh"
        - $ref: "#/components/parameters/min_snapshot"
        - $ref: "#/components/parameters/indexed_through"
        - $ref: "#/components/parameters/snapshot"
        - $ref: "#/components/parameters/index_id"
        - $ref: "#/components/parameters/timeout"
      responses:
        "200":
          description: The count, which is 0 for an unknown URL.
          content: {application/json: {schema: {$ref: "#/components/schemas/CountResponse"}}}
        "429": {$ref: "#/components/responses/RetryableError"}
        "503": {$ref: "#/components/responses/RetryableError"}
        default: {$ref: "#/components/responses/Error"}

  /v1/inlinks:
    get:
      operationId: listInlinks
      tags: [queries]
      summary: List the links to a URL
      parameters:
        - $ref: "#/components/parameters/url"
        - $ref: "#/components/parameters/follow_redirects"
        - name: external
          in: query
          description: Only the links from other domains. No filter changes `count`.
          schema: {type: boolean, default: false}
        - name: source_domain
          in: query
          description: Only the links from this registrable domain.
          schema: {type: string, minLength: 1}
        - name: per_domain
          in: query
          description: Only the first links from each domain.
          schema: {type: integer, minimum: 1, maximum: 10000}
        - $ref: "#/components/parameters/limit"
        - $ref: "#/components/parameters/cursor"
        - $ref: "#/components/parameters/fresh"
        - $ref: "#/components/parameters/min_snapshot"
        - $ref: "#/components/parameters/indexed_through"
        - $ref: "#/components/parameters/snapshot"
        - $ref: "#/components/parameters/index_id"
        - $ref: "#/components/parameters/timeout"
      responses:
        "200":
          description: One page of the links.
          content: {application/json: {schema: {$ref: "#/components/schemas/InlinksResponse"}}}
        "429": {$ref: "#/components/responses/RetryableError"}
        "503": {$ref: "#/components/responses/RetryableError"}
        default: {$ref: "#/components/responses/Error"}

  /v1/redirects:
    get:
      operationId: getRedirects
      tags: [queries]
      summary: List the redirects from and to a URL
      parameters:
        - $ref: "#/components/parameters/url"
        - $ref: "#/components/parameters/fresh"
        - $ref: "#/components/parameters/min_snapshot"
        - $ref: "#/components/parameters/indexed_through"
        - $ref: "#/components/parameters/snapshot"
        - $ref: "#/components/parameters/index_id"
        - $ref: "#/components/parameters/timeout"
      responses:
        "200":
          description: Both lists are empty for an unknown URL.
          content: {application/json: {schema: {$ref: "#/components/schemas/RedirectsResponse"}}}
        "429": {$ref: "#/components/responses/RetryableError"}
        "503": {$ref: "#/components/responses/RetryableError"}
        default: {$ref: "#/components/responses/Error"}

  /v1/duplicates:
    get:
      operationId: listDuplicates
      tags: [queries]
      summary: List the pages that have the content hash of a URL
      parameters:
        - $ref: "#/components/parameters/url"
        - $ref: "#/components/parameters/limit"
        - $ref: "#/components/parameters/cursor"
        - $ref: "#/components/parameters/fresh"
        - $ref: "#/components/parameters/min_snapshot"
        - $ref: "#/components/parameters/indexed_through"
        - $ref: "#/components/parameters/snapshot"
        - $ref: "#/components/parameters/index_id"
        - $ref: "#/components/parameters/timeout"
      responses:
        "200":
          description: The cluster, with one page of its members.
          content: {application/json: {schema: {$ref: "#/components/schemas/DuplicatesResponse"}}}
        "429": {$ref: "#/components/responses/RetryableError"}
        "503": {$ref: "#/components/responses/RetryableError"}
        default: {$ref: "#/components/responses/Error"}

  /v1/domain:
    get:
      operationId: getDomain
      tags: [queries]
      summary: Summarize a registrable domain
      parameters:
        - name: name
          in: query
          required: true
          description: A host or a URL, which is reduced to its registrable domain.
          schema: {type: string, minLength: 1}
          example: example.com
        - $ref: "#/components/parameters/fresh"
        - $ref: "#/components/parameters/min_snapshot"
        - $ref: "#/components/parameters/indexed_through"
        - $ref: "#/components/parameters/snapshot"
        - $ref: "#/components/parameters/index_id"
        - $ref: "#/components/parameters/timeout"
      responses:
        "200":
          description: The summary, which is all zeros for an unknown domain.
          content: {application/json: {schema: {$ref: "#/components/schemas/DomainResponse"}}}
        "429": {$ref: "#/components/responses/RetryableError"}
        "503": {$ref: "#/components/responses/RetryableError"}
        default: {$ref: "#/components/responses/Error"}

  /v1/page:
    get:
      operationId: getPage
      tags: [queries]
      summary: Get the indexed version of a page
      parameters:
        - $ref: "#/components/parameters/url"
        - $ref: "#/components/parameters/fresh"
        - $ref: "#/components/parameters/min_snapshot"
        - $ref: "#/components/parameters/indexed_through"
        - $ref: "#/components/parameters/snapshot"
        - $ref: "#/components/parameters/index_id"
        - $ref: "#/components/parameters/timeout"
      responses:
        "200":
          description: The page, whose `state` is `absent` for an unknown URL.
          content: {application/json: {schema: {$ref: "#/components/schemas/PageResponse"}}}
        "429": {$ref: "#/components/responses/RetryableError"}
        "503": {$ref: "#/components/responses/RetryableError"}
        default: {$ref: "#/components/responses/Error"}

  /v1/page/blocks:
    get:
      operationId: getPageBlocks
      tags: [queries]
      summary: Get the blocks that affect a page
      parameters:
        - $ref: "#/components/parameters/url"
        - $ref: "#/components/parameters/fresh"
        - $ref: "#/components/parameters/min_snapshot"
        - $ref: "#/components/parameters/indexed_through"
        - $ref: "#/components/parameters/snapshot"
        - $ref: "#/components/parameters/index_id"
        - $ref: "#/components/parameters/timeout"
      responses:
        "200":
          description: The blocks.
          content: {application/json: {schema: {$ref: "#/components/schemas/PageBlocksResponse"}}}
        "429": {$ref: "#/components/responses/RetryableError"}
        "503": {$ref: "#/components/responses/RetryableError"}
        default: {$ref: "#/components/responses/Error"}

  /v1/features:
    get:
      operationId: getFeatures
      tags: [queries]
      summary: Get the external links, referring domains and top anchors of a URL
      parameters:
        - $ref: "#/components/parameters/url"
        - name: consolidate
          in: query
          description: Return the sums over the URL, and up to 1,000 of its redirects and duplicates.
          schema: {type: boolean, default: false}
        - $ref: "#/components/parameters/fresh"
        - $ref: "#/components/parameters/min_snapshot"
        - $ref: "#/components/parameters/indexed_through"
        - $ref: "#/components/parameters/snapshot"
        - $ref: "#/components/parameters/index_id"
        - $ref: "#/components/parameters/timeout"
      responses:
        "200":
          description: The features, which are all zeros for an unknown URL.
          content: {application/json: {schema: {$ref: "#/components/schemas/FeaturesResponse"}}}
        "429": {$ref: "#/components/responses/RetryableError"}
        "503": {$ref: "#/components/responses/RetryableError"}
        default: {$ref: "#/components/responses/Error"}

  /v1/referrers:
    get:
      operationId: listReferrers
      tags: [queries]
      summary: List the domains that link to a domain
      parameters:
        - name: domain
          in: query
          required: true
          description: A host or a URL, which is reduced to its registrable domain.
          schema: {type: string, minLength: 1}
        - $ref: "#/components/parameters/limit"
        - $ref: "#/components/parameters/cursor"
        - $ref: "#/components/parameters/fresh"
        - $ref: "#/components/parameters/min_snapshot"
        - $ref: "#/components/parameters/indexed_through"
        - $ref: "#/components/parameters/snapshot"
        - $ref: "#/components/parameters/index_id"
        - $ref: "#/components/parameters/timeout"
      responses:
        "200":
          description: One page of the other domains, in byte order.
          content: {application/json: {schema: {$ref: "#/components/schemas/ReferrersResponse"}}}
        "429": {$ref: "#/components/responses/RetryableError"}
        "503": {$ref: "#/components/responses/RetryableError"}
        default: {$ref: "#/components/responses/Error"}

  /v1/top/urls:
    get:
      operationId: listTopURLs
      tags: [queries]
      summary: List the URLs with the most referring domains
      parameters:
        - $ref: "#/components/parameters/limit"
        - name: domain
          in: query
          description: Only the URLs of this registrable domain.
          schema: {type: string, minLength: 1}
        - name: state
          in: query
          description: Only the URLs that have no indexed version, or that are deleted for the reason `gone`.
          schema: {type: string, enum: [absent, gone]}
        - $ref: "#/components/parameters/fresh"
        - $ref: "#/components/parameters/min_snapshot"
        - $ref: "#/components/parameters/indexed_through"
        - $ref: "#/components/parameters/snapshot"
        - $ref: "#/components/parameters/index_id"
        - $ref: "#/components/parameters/timeout"
      responses:
        "200":
          description: The greatest first, with ties by domain and then by URL.
          content: {application/json: {schema: {$ref: "#/components/schemas/TopURLsResponse"}}}
        "429": {$ref: "#/components/responses/RetryableError"}
        "503": {$ref: "#/components/responses/RetryableError"}
        default: {$ref: "#/components/responses/Error"}

  /v1/top/domains:
    get:
      operationId: listTopDomains
      tags: [queries]
      summary: List the domains with the most referring domains
      parameters:
        - $ref: "#/components/parameters/limit"
        - $ref: "#/components/parameters/fresh"
        - $ref: "#/components/parameters/min_snapshot"
        - $ref: "#/components/parameters/indexed_through"
        - $ref: "#/components/parameters/snapshot"
        - $ref: "#/components/parameters/index_id"
        - $ref: "#/components/parameters/timeout"
      responses:
        "200":
          description: The greatest first, with ties by name.
          content: {application/json: {schema: {$ref: "#/components/schemas/TopDomainsResponse"}}}
        "429": {$ref: "#/components/responses/RetryableError"}
        "503": {$ref: "#/components/responses/RetryableError"}
        default: {$ref: "#/components/responses/Error"}

  /v1/top/clusters:
    get:
      operationId: listTopClusters
      tags: [queries]
      summary: List the largest duplicate clusters
      parameters:
        - $ref: "#/components/parameters/limit"
        - $ref: "#/components/parameters/fresh"
        - $ref: "#/components/parameters/min_snapshot"
        - $ref: "#/components/parameters/indexed_through"
        - $ref: "#/components/parameters/snapshot"
        - $ref: "#/components/parameters/index_id"
        - $ref: "#/components/parameters/timeout"
      responses:
        "200":
          description: The greatest first, with ties by content hash.
          content: {application/json: {schema: {$ref: "#/components/schemas/TopClustersResponse"}}}
        "429": {$ref: "#/components/responses/RetryableError"}
        "503": {$ref: "#/components/responses/RetryableError"}
        default: {$ref: "#/components/responses/Error"}

  /v1/lookup:
    post:
      operationId: lookUpURLs
      tags: [queries]
      summary: Query several URLs and views at one snapshot
      parameters:
        - $ref: "#/components/parameters/follow_redirects"
        - $ref: "#/components/parameters/fresh"
        - $ref: "#/components/parameters/min_snapshot"
        - $ref: "#/components/parameters/indexed_through"
        - $ref: "#/components/parameters/snapshot"
        - $ref: "#/components/parameters/index_id"
        - $ref: "#/components/parameters/timeout"
      requestBody:
        required: true
        description: At most 8 MiB.
        content: {application/json: {schema: {$ref: "#/components/schemas/LookupRequest"}}}
      responses:
        "200":
          description: One result for each URL, in request order.
          content: {application/json: {schema: {$ref: "#/components/schemas/LookupResponse"}}}
        "429": {$ref: "#/components/responses/RetryableError"}
        "503": {$ref: "#/components/responses/RetryableError"}
        default: {$ref: "#/components/responses/Error"}

  /v1/export:
    get:
      operationId: planExport
      tags: [queries]
      summary: List the files of an export, and the segments of each
      description: |
        Request each segment from `/v1/export/{file}` with its `range`, this `snapshot` and the same
        filter. A file is the concatenation of its segments. With `partition`, `snapshot` is required.
      parameters:
        - name: format
          in: query
          schema: {type: string, enum: [jsonl, parquet], default: jsonl}
        - name: files
          in: query
          description: The files, with or without their extension and with commas between them. The default is all that the index has.
          schema: {type: string}
        - name: split_parquet
          in: query
          description: Give a large Parquet file several segments. Each is a Parquet file, so they cannot be concatenated.
          schema: {type: boolean, default: false}
        - $ref: "#/components/parameters/domain"
        - $ref: "#/components/parameters/url_prefix"
        - $ref: "#/components/parameters/partition"
        - $ref: "#/components/parameters/fresh"
        - $ref: "#/components/parameters/min_snapshot"
        - $ref: "#/components/parameters/indexed_through"
        - $ref: "#/components/parameters/snapshot"
        - $ref: "#/components/parameters/index_id"
        - $ref: "#/components/parameters/timeout"
      responses:
        "200":
          description: The plan. Its snapshot stays pinned for a minute, and after each request for a segment for as long as it is old, and at least a minute.
          content: {application/json: {schema: {$ref: "#/components/schemas/ExportPlan"}}}
        "429": {$ref: "#/components/responses/RetryableError"}
        "503": {$ref: "#/components/responses/RetryableError"}
        default: {$ref: "#/components/responses/Error"}

  /v1/export-claim:
    post:
      operationId: claimExportSegment
      tags: [queries]
      summary: Get the next segment of a partition, so that a faster partition exports more
      description: |
        A partition takes its segments either from here or from `/v1/export`, in all of its runs. The
        partitions together get each row exactly once. The answer for an `index` never changes.
        `snapshot` and `partition` are required.
      parameters:
        - {name: file, in: query, required: true, description: A file of the plan., schema: {type: string}}
        - name: index
          in: query
          description: The number of segments of this file that the partition has received.
          schema: {type: integer, minimum: 0, default: 0}
        - $ref: "#/components/parameters/domain"
        - $ref: "#/components/parameters/url_prefix"
        - $ref: "#/components/parameters/partition"
        - $ref: "#/components/parameters/snapshot"
        - $ref: "#/components/parameters/index_id"
        - $ref: "#/components/parameters/timeout"
      responses:
        "200":
          description: The segment, unless the partition has no more.
          content: {application/json: {schema: {$ref: "#/components/schemas/SegmentClaim"}}}
        "429": {$ref: "#/components/responses/RetryableError"}
        "503": {$ref: "#/components/responses/RetryableError"}
        default: {$ref: "#/components/responses/Error"}

  /v1/export/{file}:
    get:
      operationId: exportFile
      tags: [queries]
      summary: Stream one export file
      description: |
        The default snapshot is a fresh one, and is pinned while the response streams, and for as
        long again after a complete one. For a consistent set, request the other files at that
        `snapshot` before the first one ends.

        A complete stream ends with the trailer `Cutwater-Row-Count`. After a failure the last
        line is an ErrorResponse, and the connection closes without the final chunk.
      parameters:
        - name: file
          in: path
          required: true
          schema:
            type: string
            enum: [inlink_counts.jsonl, inlinks.jsonl, clusters.jsonl, domains.jsonl, pages.jsonl, link_features.jsonl, domain_links.jsonl,
              inlink_counts.parquet, inlinks.parquet, clusters.parquet, domains.parquet, pages.parquet, link_features.parquet, domain_links.parquet]
        - name: range
          in: query
          description: The `range` of a segment from `/v1/export`. The default is the whole file.
          schema: {type: string}
        - $ref: "#/components/parameters/domain"
        - $ref: "#/components/parameters/url_prefix"
        - name: row_count
          in: query
          description: End a complete JSON Lines stream with a line that has only `row_count`. Unlike the trailer, it passes every proxy.
          schema: {type: boolean, default: false}
        - $ref: "#/components/parameters/fresh"
        - $ref: "#/components/parameters/min_snapshot"
        - $ref: "#/components/parameters/indexed_through"
        - $ref: "#/components/parameters/snapshot"
        - $ref: "#/components/parameters/index_id"
        - $ref: "#/components/parameters/timeout"
      responses:
        "200":
          description: One row on each line, or a Parquet file, in no promised order.
          headers:
            Cutwater-Snapshot: {required: true, schema: {$ref: "#/components/schemas/Token"}}
            Cutwater-Index-Id: {required: true, schema: {$ref: "#/components/schemas/Timestamp"}}
            Cutwater-Snapshot-Age-Ms: {required: true, schema: {type: integer, minimum: 0}}
            Cutwater-Ranking-Views: {required: true, schema: {type: string, enum: [complete, filling, disabled]}}
            Cutwater-Ranking-Watermark: {schema: {$ref: "#/components/schemas/Timestamp"}}
          content:
            application/vnd.apache.parquet:
              schema: {type: string, format: binary}
            application/jsonl:
              schema:
                type: array
                items:
                  anyOf:
                    - $ref: "#/components/schemas/InlinkCountRow"
                    - $ref: "#/components/schemas/InlinkRow"
                    - $ref: "#/components/schemas/ClusterRow"
                    - $ref: "#/components/schemas/DomainSummary"
                    - $ref: "#/components/schemas/PageChange"
                    - $ref: "#/components/schemas/LinkFeatures"
                    - $ref: "#/components/schemas/DomainLink"
                    - {type: object, required: [row_count], properties: {row_count: {type: integer, minimum: 0}}}
                    - $ref: "#/components/schemas/ErrorResponse"
        "429": {$ref: "#/components/responses/RetryableError"}
        "503": {$ref: "#/components/responses/RetryableError"}
        default: {$ref: "#/components/responses/Error"}

  /v1/changes:
    get:
      operationId: streamChanges
      tags: [queries]
      summary: Stream the committed changes to the views
      description: |
        A batch is a `begin` line, at most one event for each row that changed, and a `checkpoint`
        line. The views at `since`, plus the batch, equal the views at the checkpoint. Apply a
        batch atomically with its checkpoint, and resume with that as `since`.

        A `since` stays valid for at least the retention period, and gets 410 once garbage
        collection has passed it. After a later failure the last line is an ErrorResponse, and
        the connection closes without the final chunk.

        While a batch is sent, its `since` is pinned until the consumer has made the gateway wait
        for as long as the batch covers. After a broken connection within that time, the consumer
        has 10 s to resume. The checkpoint of a batch with `until` is pinned for the rest of that
        time, up to a minute. A feed takes up to 26 MiB of the gateway's memory during a batch. A
        batch over 256 KiB waits while feeds use half of the memory for large responses.

        A page that a repair has removed is a deletion dated in the year 1. Changes that follow a
        reboot of all coordinators are dated up to 15 s late for `since_time` and `until_time`.
      parameters:
        - name: since
          in: query
          description: A checkpoint, or the snapshot of an export. The default is now.
          schema: {$ref: "#/components/schemas/Token"}
        - name: until
          in: query
          description: Send one batch, which ends at this token or at `now`, and close the stream.
          schema: {anyOf: [{$ref: "#/components/schemas/Token"}, {const: now}]}
        - {name: feed, in: query, description: "Replaces `since` by the checkpoint of this named feed.", schema: {$ref: "#/components/schemas/FeedName"}}
        - {name: since_time, in: query, description: "Replaces `since` by a token for this past time.", schema: {type: string, format: date-time}}
        - {name: until_time, in: query, description: "Replaces `until` by a token for this past time.", schema: {type: string, format: date-time}}
        - name: views
          in: query
          description: The default is the first four, as far as the filter applies to them.
          explode: false
          schema:
            type: array
            items: {type: string, enum: [inlinks, inlink_counts, clusters, domains, pages, link_features, domain_links, referring_domains]}
        - $ref: "#/components/parameters/domain"
        - $ref: "#/components/parameters/url_prefix"
        - $ref: "#/components/parameters/partition"
        - name: totals
          in: query
          description: Add the new totals to `count` and `domain` events. Each costs the stores one read.
          schema: {type: boolean, default: false}
        - name: interval
          in: query
          description: The time between batches, from 100ms to 1m.
          schema: {type: string, default: 1s}
        - $ref: "#/components/parameters/index_id"
        - $ref: "#/components/parameters/timeout"
      responses:
        "200":
          description: One event on each line.
          content:
            application/jsonl:
              schema:
                type: array
                items:
                  oneOf:
                    - $ref: "#/components/schemas/BeginEvent"
                    - $ref: "#/components/schemas/CheckpointEvent"
                    - $ref: "#/components/schemas/LinkEvent"
                    - $ref: "#/components/schemas/LinkRemovedEvent"
                    - $ref: "#/components/schemas/CountEvent"
                    - $ref: "#/components/schemas/ClusterEvent"
                    - $ref: "#/components/schemas/DomainEvent"
                    - $ref: "#/components/schemas/PageEvent"
                    - $ref: "#/components/schemas/FeaturesEvent"
                    - $ref: "#/components/schemas/DomainLinkEvent"
                    - $ref: "#/components/schemas/ReferringDomainsEvent"
                    - $ref: "#/components/schemas/ErrorResponse"
        "429": {$ref: "#/components/responses/RetryableError"}
        "503": {$ref: "#/components/responses/RetryableError"}
        default: {$ref: "#/components/responses/Error"}

  /v1/feeds:
    get:
      operationId: listFeeds
      tags: [queries]
      summary: List the named feeds
      description: A feed that has expired is listed until it is deleted.
      parameters:
        - $ref: "#/components/parameters/timeout"
      responses:
        "200":
          description: All feeds.
          content: {application/json: {schema: {$ref: "#/components/schemas/Feeds"}}}
        "429": {$ref: "#/components/responses/RetryableError"}
        "503": {$ref: "#/components/responses/RetryableError"}
        default: {$ref: "#/components/responses/Error"}

  /v1/feeds/create:
    post:
      operationId: createFeed
      security: [{token: [write]}]
      tags: [queries]
      summary: Create a named feed at a new checkpoint
      description: An existing feed keeps its checkpoint. One that has expired gets 410.
      parameters:
        - {name: name, in: query, required: true, description: The name of the feed., schema: {$ref: "#/components/schemas/FeedName"}}
        - {name: max_lag, in: query, description: The lag at which the feed expires. The default is 24h for a new feed., schema: {type: string}}
        - {name: checkpoint, in: query, description: An earlier checkpoint for a new feed., schema: {$ref: "#/components/schemas/Token"}}
        - $ref: "#/components/parameters/call_timestamp"
        - $ref: "#/components/parameters/timeout"
      responses:
        "200":
          description: The feed.
          content: {application/json: {schema: {$ref: "#/components/schemas/Feed"}}}
        "429": {$ref: "#/components/responses/RetryableError"}
        "503": {$ref: "#/components/responses/RetryableError"}
        default: {$ref: "#/components/responses/Error"}

  /v1/feeds/ack:
    post:
      operationId: acknowledgeFeed
      security: [{token: [write]}]
      tags: [queries]
      summary: Advance a named feed
      description: An earlier checkpoint has no effect. An unknown feed gets 404, and one that has expired 410.
      parameters:
        - {name: name, in: query, required: true, description: The name of the feed., schema: {$ref: "#/components/schemas/FeedName"}}
        - {name: checkpoint, in: query, required: true, description: "A checkpoint, or the snapshot of an export.", schema: {$ref: "#/components/schemas/Token"}}
        - $ref: "#/components/parameters/call_timestamp"
        - $ref: "#/components/parameters/timeout"
      responses:
        "200":
          description: The feed.
          content: {application/json: {schema: {$ref: "#/components/schemas/Feed"}}}
        "429": {$ref: "#/components/responses/RetryableError"}
        "503": {$ref: "#/components/responses/RetryableError"}
        default: {$ref: "#/components/responses/Error"}

  /v1/feeds/delete:
    post:
      operationId: deleteFeed
      security: [{token: [write]}]
      tags: [queries]
      summary: Delete a named feed
      description: It also succeeds if no feed has the name.
      parameters:
        - {name: name, in: query, required: true, description: The name of the feed., schema: {$ref: "#/components/schemas/FeedName"}}
        - $ref: "#/components/parameters/call_timestamp"
        - $ref: "#/components/parameters/timeout"
      responses:
        "200":
          description: The remaining feeds.
          content: {application/json: {schema: {$ref: "#/components/schemas/Feeds"}}}
        "429": {$ref: "#/components/responses/RetryableError"}
        "503": {$ref: "#/components/responses/RetryableError"}
        default: {$ref: "#/components/responses/Error"}

  /v1/convert-checkpoint:
    post:
      operationId: convertCheckpoint
      tags: [queries]
      summary: Return the token of a checkpoint from a release without tokens
      description: It answers 410 in another index, and for a checkpoint that a rollback has lost.
      parameters:
        - {name: checkpoint, in: query, required: true, description: "A checkpoint, or the snapshot of an export.", schema: {$ref: "#/components/schemas/Timestamp"}}
        - {name: index_id, in: query, required: true, description: The `index_id` that came with it., schema: {$ref: "#/components/schemas/Timestamp"}}
        - $ref: "#/components/parameters/timeout"
      responses:
        "200":
          description: The token.
          content: {application/json: {schema: {$ref: "#/components/schemas/ConvertedCheckpoint"}}}
        "429": {$ref: "#/components/responses/RetryableError"}
        "503": {$ref: "#/components/responses/RetryableError"}
        default: {$ref: "#/components/responses/Error"}

  /v1/verify:
    post:
      operationId: verifyViews
      security: [{token: [admin]}]
      tags: [operations]
      summary: Recompute the views and compare
      parameters:
        - name: replicas
          in: query
          description: Also compare the replicas of every shard.
          schema: {type: boolean, default: false}
        - $ref: "#/components/parameters/timeout"
      responses:
        "200":
          description: The verification ran to its end. Check `ok`.
          content: {application/json: {schema: {$ref: "#/components/schemas/VerifyResponse"}}}
        "429": {$ref: "#/components/responses/RetryableError"}
        "503": {$ref: "#/components/responses/RetryableError"}
        default: {$ref: "#/components/responses/Error"}

  /v1/verify/step:
    post:
      operationId: runVerifyStep
      security: [{token: [admin]}]
      tags: [operations]
      summary: Run about 10 s of a verification
      description: Repeat it, on any gateway, until the response has a `result`. A failed request is safe to repeat.
      parameters:
        - name: replicas
          in: query
          description: At the end, also compare the replicas of every shard.
          schema: {type: boolean, default: false}
        - $ref: "#/components/parameters/timeout"
      requestBody:
        description: The last `checkpoint`. Without one, a new verification begins.
        content: {application/octet-stream: {}}
      responses:
        "200":
          description: The progress, or the result.
          content: {application/json: {schema: {$ref: "#/components/schemas/VerifyStepResponse"}}}
        "429": {$ref: "#/components/responses/RetryableError"}
        "503": {$ref: "#/components/responses/RetryableError"}
        default: {$ref: "#/components/responses/Error"}

  /v1/repair:
    post:
      operationId: repairViews
      tags: [operations]
      security: [{token: [admin]}]
      summary: Correct the rows that differ from their recomputation, and verify
      parameters:
        - name: replicas
          in: query
          description: Also compare the replicas of every shard.
          schema: {type: boolean, default: false}
        - $ref: "#/components/parameters/timeout"
      responses:
        "200":
          description: The repair ran to its end. Check `ok`.
          content: {application/json: {schema: {$ref: "#/components/schemas/VerifyResponse"}}}
        "429": {$ref: "#/components/responses/RetryableError"}
        "503": {$ref: "#/components/responses/RetryableError"}
        default: {$ref: "#/components/responses/Error"}

  /v1/backup/begin:
    post:
      operationId: beginBackup
      tags: [operations]
      security: [{token: [admin]}]
      summary: Pin a snapshot and cut all tables into ranges
      description: |
        A backup calls this three times. It reads every range of the first response with that
        response's snapshot as `since`. It then calls again, and reads every range with the
        same `since` and the new `snapshot`. It keeps the observers of the third response.
      parameters:
        - $ref: "#/components/parameters/index_id"
        - $ref: "#/components/parameters/timeout"
      responses:
        "200":
          description: The start of one pass.
          content: {application/json: {schema: {$ref: "#/components/schemas/BackupResponse"}}}
        "429": {$ref: "#/components/responses/RetryableError"}
        "503": {$ref: "#/components/responses/RetryableError"}
        default: {$ref: "#/components/responses/Error"}

  /v1/backup/plan:
    post:
      operationId: planBackup
      tags: [operations]
      security: [{token: [admin]}]
      summary: Cut the second pass, or a partition of it, into ranges of bounded size
      description: Partition 1 gives `since` and `snapshot`. The others get 429 until it has.
      parameters:
        - {name: base, in: query, description: "For an increment, the snapshot of its base. It gets 410 if it is no longer readable.", schema: {$ref: "#/components/schemas/Token"}}
        - {name: chain_id, in: query, description: "For a partition of an increment, a value that identifies the chain.", schema: {type: string}}
        - {name: range, in: query, description: "For a partition of an increment, the `range` of its base's plan.", schema: {type: string}}
        - {name: since, in: query, description: The snapshot of the first pass., schema: {$ref: "#/components/schemas/Token"}}
        - {name: snapshot, in: query, description: The snapshot of the second pass., schema: {$ref: "#/components/schemas/Token"}}
        - {name: min_snapshot, in: query, description: A recent timestamp that all partitions of one backup share., schema: {$ref: "#/components/schemas/Token"}}
        - $ref: "#/components/parameters/partition"
        - $ref: "#/components/parameters/index_id"
        - $ref: "#/components/parameters/timeout"
      responses:
        "200":
          description: The `range` of each segment is a cursor.
          content: {application/json: {schema: {$ref: "#/components/schemas/BackupPlan"}}}
        "429": {$ref: "#/components/responses/RetryableError"}
        "503": {$ref: "#/components/responses/RetryableError"}
        default: {$ref: "#/components/responses/Error"}

  /v1/backup/chunk:
    get:
      operationId: readBackupChunk
      tags: [operations]
      security: [{token: [admin]}]
      summary: Read the next chunk of a range
      parameters:
        - name: cursor
          in: query
          required: true
          description: One of `cursors`, or the last `Cutwater-Next-Cursor`.
          schema: {type: string}
        - {name: base, in: query, description: "Read only what was written after this snapshot, deletions included.", schema: {$ref: "#/components/schemas/Token"}}
        - name: since
          in: query
          required: true
          description: The snapshot of the first pass. After the request it stays pinned for as long as it is old, from 1 to 15 minutes.
          schema: {$ref: "#/components/schemas/Token"}
        - name: snapshot
          in: query
          description: The snapshot of the second pass.
          schema: {$ref: "#/components/schemas/Token"}
        - $ref: "#/components/parameters/index_id"
        - $ref: "#/components/parameters/timeout"
      responses:
        "200":
          description: One Zstandard frame, or nothing.
          headers:
            Cutwater-Next-Cursor: {required: true, description: "The cursor of the rest of the range, or `end`.", schema: {type: string}}
            Cutwater-Chunk-Bytes: {required: true, description: "The decompressed size. Repeat the request if the body has another.", schema: {type: integer, minimum: 0}}
            Cutwater-Chunk-Checksum:
              required: true
              description: |
                The CRC-32, as 8 hexadecimal digits, of `cursor`, `base`, `since`, `snapshot` and the
                next cursor, each followed by a newline, and then of the decompressed body.
              schema: {type: string}
          content: {application/zstd: {}}
        "429": {$ref: "#/components/responses/RetryableError"}
        "503": {$ref: "#/components/responses/RetryableError"}
        default: {$ref: "#/components/responses/Error"}

  /v1/restore/begin:
    post:
      operationId: beginRestore
      tags: [operations]
      security: [{token: [admin]}]
      summary: Close an empty cluster to all but the chunks of one backup
      parameters:
        - $ref: "#/components/parameters/backup"
        - name: snapshot
          in: query
          required: true
          description: That of the backup. Later timestamps are above it.
          schema: {anyOf: [{$ref: "#/components/schemas/Token"}, {$ref: "#/components/schemas/Timestamp"}]}
        - name: schema_version
          in: query
          required: true
          description: That of the backup.
          schema: {type: string}
        - $ref: "#/components/parameters/timeout"
      responses:
        "200":
          description: Until the restore is finished, reads and writes fail with `unavailable`.
          content: {application/json: {schema: {$ref: "#/components/schemas/Empty"}}}
        "429": {$ref: "#/components/responses/RetryableError"}
        "503": {$ref: "#/components/responses/RetryableError"}
        default: {$ref: "#/components/responses/Error"}

  /v1/restore/chunk:
    post:
      operationId: importBackupChunk
      tags: [operations]
      security: [{token: [admin]}]
      summary: Write one chunk, in any order and any number of times
      parameters:
        - $ref: "#/components/parameters/import_attempt"
        - $ref: "#/components/parameters/backup"
        - name: split
          in: query
          description: Start a shard at the first row of the chunk.
          schema: {type: boolean, default: false}
        - $ref: "#/components/parameters/timeout"
      requestBody:
        required: true
        content: {application/zstd: {}}
      responses:
        "200":
          description: The chunk is durable.
          content: {application/json: {schema: {$ref: "#/components/schemas/Empty"}}}
        "429": {$ref: "#/components/responses/RetryableError"}
        "503": {$ref: "#/components/responses/RetryableError"}
        default: {$ref: "#/components/responses/Error"}

  /v1/restore/receipt:
    post:
      operationId: addRestoreReceipt
      tags: [operations]
      security: [{token: [admin]}]
      summary: Record a completed step of a restore
      description: A name must always have the same body.
      parameters:
        - $ref: "#/components/parameters/import_attempt"
        - {name: backup, in: query, required: true, description: The ID of the backup., schema: {type: string}}
        - {name: name, in: query, required: true, description: The name of the step., schema: {type: string}}
        - $ref: "#/components/parameters/timeout"
      requestBody:
        content: {text/plain: {schema: {type: string}}}
      responses:
        "200":
          description: The receipt is durable.
          content: {application/json: {schema: {$ref: "#/components/schemas/Empty"}}}
        "429": {$ref: "#/components/responses/RetryableError"}
        "503": {$ref: "#/components/responses/RetryableError"}
        default: {$ref: "#/components/responses/Error"}

  /v1/restore/progress:
    get:
      operationId: getRestoreProgress
      tags: [operations]
      security: [{token: [admin]}]
      summary: List the receipts of a restore
      description: There are none once it has finished.
      parameters:
        - $ref: "#/components/parameters/import_attempt"
        - {name: backup, in: query, required: true, description: The ID of the backup., schema: {type: string}}
        - $ref: "#/components/parameters/timeout"
      responses:
        "200":
          description: The receipts by name.
          content: {application/json: {schema: {$ref: "#/components/schemas/RestoreProgress"}}}
        "429": {$ref: "#/components/responses/RetryableError"}
        "503": {$ref: "#/components/responses/RetryableError"}
        default: {$ref: "#/components/responses/Error"}

  /v1/restore/finish:
    post:
      operationId: finishRestore
      tags: [operations]
      security: [{token: [admin]}]
      summary: Serve the imported chunks, which must be all of the backup
      parameters:
        - $ref: "#/components/parameters/import_attempt"
        - $ref: "#/components/parameters/backup"
        - $ref: "#/components/parameters/timeout"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/FinishRestoreRequest"}}}
      responses:
        "200":
          description: The cluster serves.
          content: {application/json: {schema: {$ref: "#/components/schemas/Empty"}}}
        "429": {$ref: "#/components/responses/RetryableError"}
        "503": {$ref: "#/components/responses/RetryableError"}
        default: {$ref: "#/components/responses/Error"}

  /v1/initial-load/advance:
    post:
      operationId: advanceInitialLoad
      tags: [ingest]
      security: [{token: [admin]}]
      summary: Begin or continue one partition of an initial load
      description: Partition 1 closes the cluster, which serves again once all partitions have passed every stage. A cluster with data gets 409.
      parameters:
        - $ref: "#/components/parameters/import_attempt"
        - $ref: "#/components/parameters/partition"
        - {name: input_id, in: query, description: Ends the input of the partition. Send it from then on., schema: {type: string, minLength: 1, maxLength: 128}}
        - $ref: "#/components/parameters/timeout"
      responses:
        "200":
          description: What the partition does next.
          content: {application/json: {schema: {$ref: "#/components/schemas/LoadStatus"}}}
        "429": {$ref: "#/components/responses/RetryableError"}
        "503": {$ref: "#/components/responses/RetryableError"}
        default: {$ref: "#/components/responses/Error"}

  /v1/initial-load/pages:
    post:
      operationId: importPages
      tags: [ingest]
      security: [{token: [admin]}]
      summary: Import page changes in the stage `input`
      description: The body is that of `/v1/ingest`.
      parameters:
        - $ref: "#/components/parameters/import_attempt"
        - $ref: "#/components/parameters/partition"
        - {name: create_checkpoint, in: query, description: As in `/v1/ingest`., schema: {type: boolean}}
        - $ref: "#/components/parameters/timeout"
      requestBody:
        required: true
        content: {"*/*": {schema: {type: string, format: binary}}}
      responses:
        "200":
          description: Every valid record is stored.
          content: {application/json: {schema: {$ref: "#/components/schemas/IngestResponse"}}}
        "429": {$ref: "#/components/responses/RetryableError"}
        "503": {$ref: "#/components/responses/RetryableError"}
        default: {$ref: "#/components/responses/Error"}

  /v1/initial-load/derive:
    post:
      operationId: deriveViews
      tags: [ingest]
      security: [{token: [admin]}]
      summary: Derive one batch of the views in the stage `views`
      description: Repeat it with each `next_cursor`. Different ranges may run concurrently.
      parameters:
        - $ref: "#/components/parameters/import_attempt"
        - $ref: "#/components/parameters/partition"
        - $ref: "#/components/parameters/timeout"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/LoadCursor"}}}
      responses:
        "200":
          description: The batch is stored.
          content: {application/json: {schema: {$ref: "#/components/schemas/DerivationResponse"}}}
        "429": {$ref: "#/components/responses/RetryableError"}
        "503": {$ref: "#/components/responses/RetryableError"}
        default: {$ref: "#/components/responses/Error"}

  /v1/presplit:
    get:
      operationId: getPresplitStatus
      tags: [ingest]
      security: [{token: [write]}]
      summary: Tell whether the cluster would place its shards for a sample
      description: It would only while it has neither data nor load.
      parameters:
        - $ref: "#/components/parameters/timeout"
      responses:
        "200":
          description: The status.
          content: {application/json: {schema: {$ref: "#/components/schemas/PresplitStatus"}}}
        "429": {$ref: "#/components/responses/RetryableError"}
        "503": {$ref: "#/components/responses/RetryableError"}
        default: {$ref: "#/components/responses/Error"}

  /v1/presplit/sample:
    post:
      operationId: sendPresplitSample
      tags: [ingest]
      security: [{token: [write]}]
      summary: Start to split and place the shards for pages like those of the body
      description: The body is that of `/v1/ingest`, with a Content-Length of at most 48 MiB. No page is stored.
      parameters:
        - $ref: "#/components/parameters/timeout"
      requestBody:
        required: true
        content: {"*/*": {schema: {type: string, format: binary}}}
      responses:
        "200":
          description: The status.
          content: {application/json: {schema: {$ref: "#/components/schemas/PresplitStatus"}}}
        "429": {$ref: "#/components/responses/RetryableError"}
        "503": {$ref: "#/components/responses/RetryableError"}
        default: {$ref: "#/components/responses/Error"}

  /v1/status:
    get:
      operationId: getStatus
      tags: [operations]
      summary: Describe every node and shard, the index and this gateway
      parameters:
        - $ref: "#/components/parameters/timeout"
      responses:
        "200":
          description: The status, healthy or not.
          content: {application/json: {schema: {$ref: "#/components/schemas/StatusResponse"}}}
        "429": {$ref: "#/components/responses/RetryableError"}
        "503": {$ref: "#/components/responses/RetryableError"}
        default: {$ref: "#/components/responses/Error"}

  /v1/jobs:
    get:
      operationId: listJobs
      tags: [operations]
      summary: List the running jobs with their progress
      parameters:
        - $ref: "#/components/parameters/timeout"
      responses:
        "200":
          description: The jobs, by name.
          content: {application/json: {schema: {$ref: "#/components/schemas/JobsResponse"}}}
        "429": {$ref: "#/components/responses/RetryableError"}
        "503": {$ref: "#/components/responses/RetryableError"}
        default: {$ref: "#/components/responses/Error"}

  /v1/jobs/report:
    post:
      operationId: reportJob
      tags: [operations]
      summary: Show the progress of a command in the list of jobs, for 15 s
      parameters:
        - {name: id, in: query, required: true, description: Equal in all reports of one job., schema: {type: string}}
        - $ref: "#/components/parameters/timeout"
      requestBody:
        required: true
        description: At most 512 bytes. An empty `name` removes the job.
        content: {application/json: {schema: {$ref: "#/components/schemas/JobProgress"}}}
      responses:
        "200":
          description: The report is stored.
          content: {application/json: {schema: {$ref: "#/components/schemas/Empty"}}}
        "429": {$ref: "#/components/responses/RetryableError"}
        "503": {$ref: "#/components/responses/RetryableError"}
        default: {$ref: "#/components/responses/Error"}

  /v1/overview:
    get:
      operationId: getOverview
      tags: [operations]
      summary: Get cluster-wide rates, the nodes and the totals of the shards
      description: |
        The gateway samples the cluster only for this request and for `/v1/shards`, and
        at most once per `interval_ms` for all callers. It keeps 15 minutes of samples.
      parameters:
        - name: since_ms
          in: query
          description: Return only the samples after this `time_ms`.
          schema: {$ref: "#/components/schemas/Count"}
        - $ref: "#/components/parameters/timeout"
      responses:
        "200":
          description: The newest sample, healthy or not.
          content: {application/json: {schema: {$ref: "#/components/schemas/OverviewResponse"}}}
        "429": {$ref: "#/components/responses/RetryableError"}
        "503": {$ref: "#/components/responses/RetryableError"}
        default: {$ref: "#/components/responses/Error"}

  /v1/shards:
    get:
      operationId: listShards
      tags: [operations]
      summary: List the shards of the newest sample
      parameters:
        - name: filter
          in: query
          description: A shard's ID, a store's name, or a prefix of the start key.
          schema: {type: string}
        - name: state
          in: query
          schema: {$ref: "#/components/schemas/ShardState"}
        - name: order
          in: query
          description: All but `key` put the worst or largest first.
          schema: {type: string, enum: [key, state, size, load, locks], default: key}
        - name: offset
          in: query
          schema: {type: integer, minimum: 0, maximum: 2147483647, default: 0}
        - $ref: "#/components/parameters/limit"
        - $ref: "#/components/parameters/timeout"
      responses:
        "200":
          description: One page of the matching shards.
          content: {application/json: {schema: {$ref: "#/components/schemas/ShardsResponse"}}}
        "429": {$ref: "#/components/responses/RetryableError"}
        "503": {$ref: "#/components/responses/RetryableError"}
        default: {$ref: "#/components/responses/Error"}

  /v1/ready:
    get:
      operationId: checkReady
      security: []
      tags: [operations]
      summary: Check that the index is open
      parameters:
        - $ref: "#/components/parameters/timeout"
      responses:
        "200":
          description: The index is open. Before that, every operation but status and declare-lost answers 503.
          content: {application/json: {schema: {$ref: "#/components/schemas/ReadyResponse"}}}
        "429": {$ref: "#/components/responses/RetryableError"}
        "503": {$ref: "#/components/responses/RetryableError"}
        default: {$ref: "#/components/responses/Error"}

  /v1/scan:
    get:
      operationId: scanTable
      security: [{token: [admin]}]
      tags: [operations]
      summary: List the raw cells, counters, locks or notifications of a table
      description: Rows, columns and values are written with the escapes of a Go string, in parameters too. Cells and counters are read at a fresh snapshot by default; locks and notifications, as they are now.
      parameters:
        - {name: table, in: query, required: true, schema: {type: string, minLength: 1}, example: pg}
        - {name: kind, in: query, schema: {type: string, enum: [cells, counters, locks, notifications], default: cells}}
        - {name: start, in: query, description: The first row., schema: {type: string}}
        - {name: end, in: query, description: The row before which to stop., schema: {type: string}}
        - {name: prefix, in: query, description: The first bytes of every row. It excludes `start` and `end`., schema: {type: string}}
        - {name: column, in: query, description: The only column to list., schema: {type: string}}
        - $ref: "#/components/parameters/limit"
        - $ref: "#/components/parameters/cursor"
        - $ref: "#/components/parameters/fresh"
        - $ref: "#/components/parameters/min_snapshot"
        - $ref: "#/components/parameters/indexed_through"
        - $ref: "#/components/parameters/snapshot"
        - $ref: "#/components/parameters/index_id"
        - $ref: "#/components/parameters/timeout"
      responses:
        "200":
          description: One page of entries, which also ends after 8 MiB.
          content: {application/json: {schema: {$ref: "#/components/schemas/ScanResponse"}}}
        "429": {$ref: "#/components/responses/RetryableError"}
        "503": {$ref: "#/components/responses/RetryableError"}
        default: {$ref: "#/components/responses/Error"}

  /v1/observers:
    get:
      operationId: listObservers
      security: [{token: [read]}]
      tags: [operations]
      summary: List the registered observers
      parameters:
        - $ref: "#/components/parameters/timeout"
      responses:
        "200":
          description: The observers, by name.
          content: {application/json: {schema: {$ref: "#/components/schemas/ObserversResponse"}}}
        "429": {$ref: "#/components/responses/RetryableError"}
        "503": {$ref: "#/components/responses/RetryableError"}
        default: {$ref: "#/components/responses/Error"}

  /v1/block:
    post:
      operationId: addBlock
      security: [{token: [admin]}]
      tags: [operations]
      summary: Delete pages, refuse their new versions, and hide the links to them
      parameters:
        - $ref: "#/components/parameters/block_url"
        - $ref: "#/components/parameters/block_url_prefix"
        - $ref: "#/components/parameters/block_domain"
        - $ref: "#/components/parameters/timeout"
      responses:
        "200":
          description: The block has reached all pages.
          content: {application/json: {schema: {$ref: "#/components/schemas/BlockResponse"}}}
        "429": {$ref: "#/components/responses/RetryableError"}
        "503": {$ref: "#/components/responses/RetryableError"}
        default: {$ref: "#/components/responses/Error"}

  /v1/unblock:
    post:
      operationId: removeBlock
      security: [{token: [admin]}]
      tags: [operations]
      summary: Remove a block, if it exists
      parameters:
        - $ref: "#/components/parameters/block_url"
        - $ref: "#/components/parameters/block_url_prefix"
        - $ref: "#/components/parameters/block_domain"
        - $ref: "#/components/parameters/timeout"
      responses:
        "200":
          description: The links that it hid are visible.
          content: {application/json: {schema: {$ref: "#/components/schemas/BlockResponse"}}}
        "429": {$ref: "#/components/responses/RetryableError"}
        "503": {$ref: "#/components/responses/RetryableError"}
        default: {$ref: "#/components/responses/Error"}

  /v1/blocks:
    get:
      operationId: listBlocks
      security: [{token: [admin]}]
      tags: [operations]
      summary: List the blocks
      parameters:
        - $ref: "#/components/parameters/timeout"
      responses:
        "200":
          description: All blocks, by kind and pattern.
          content: {application/json: {schema: {$ref: "#/components/schemas/BlocksResponse"}}}
        "429": {$ref: "#/components/responses/RetryableError"}
        "503": {$ref: "#/components/responses/RetryableError"}
        default: {$ref: "#/components/responses/Error"}

  /v1/expire:
    post:
      operationId: expirePages
      security: [{token: [admin]}]
      tags: [operations]
      summary: Delete, in one range of pages, those not fetched or seen since a time
      parameters:
        - {name: not_seen_since, in: query, required: true, schema: {type: string, format: date-time}}
        - {name: after, in: query, description: The `next_after` of the previous response., schema: {type: string}}
        - {name: dry_run, in: query, description: Delete nothing., schema: {type: boolean}}
        - $ref: "#/components/parameters/committed_through"
        - name: run_id
          in: query
          description: A new ID, such as a UUID, for all steps of one run. A repeated step then returns the result of the attempt that committed it. Not for a dry run.
          schema: {type: string, pattern: "^[A-Za-z0-9_.:-]{1,64}$"}
        - $ref: "#/components/parameters/timeout"
      responses:
        "200":
          description: The views reflect the deletions.
          content: {application/json: {schema: {$ref: "#/components/schemas/ExpireResponse"}}}
        "429": {$ref: "#/components/responses/RetryableError"}
        "503": {$ref: "#/components/responses/RetryableError"}
        default: {$ref: "#/components/responses/Error"}

  /v1/revert:
    post:
      operationId: revertPages
      security: [{token: [admin]}]
      tags: [operations]
      summary: Make the earlier versions of the next pages win again
      description: Repeat the request until `complete` is true. The cluster stores the progress under the target and the filter. With `backup`, it only begins the revert.
      parameters:
        - {name: to, in: query, description: The snapshot to return to. Past the retention it gets 410., schema: {$ref: "#/components/schemas/Token"}}
        - $ref: "#/components/parameters/partition"
        - {name: backup_index_id, in: query, description: The `index_id` of the backup. An index that has no record of descending from it answers 400., schema: {$ref: "#/components/schemas/Timestamp"}}
        - {name: division, in: query, description: "`GROUP:DIGEST`. The partitions of a revert to a backup share `GROUP`. One whose `DIGEST` of their boundaries differs from the first gets 400.", schema: {type: string}}
        - $ref: "#/components/parameters/revert_backup"
        - $ref: "#/components/parameters/domain"
        - $ref: "#/components/parameters/url_prefix"
        - $ref: "#/components/parameters/revert_dry_run"
        - $ref: "#/components/parameters/revert_cursor"
        - $ref: "#/components/parameters/revert_restart"
        - $ref: "#/components/parameters/revert_snapshot"
        - $ref: "#/components/parameters/committed_through"
        - $ref: "#/components/parameters/timeout"
      responses:
        "200":
          description: The pages of the step are indexed.
          content: {application/json: {schema: {$ref: "#/components/schemas/RevertResponse"}}}
        "429": {$ref: "#/components/responses/RetryableError"}
        "503": {$ref: "#/components/responses/RetryableError"}
        default: {$ref: "#/components/responses/Error"}

  /v1/revert/pages:
    post:
      operationId: revertToPages
      security: [{token: [admin]}]
      tags: [operations]
      summary: Run one step of a revert to a backup
      description: A page of the rows that the body lacks is removed. Repeat the request while `next_row` is below its `end_row`.
      parameters:
        - $ref: "#/components/parameters/revert_backup"
        - $ref: "#/components/parameters/domain"
        - $ref: "#/components/parameters/url_prefix"
        - $ref: "#/components/parameters/revert_dry_run"
        - $ref: "#/components/parameters/revert_cursor"
        - $ref: "#/components/parameters/revert_restart"
        - $ref: "#/components/parameters/revert_snapshot"
        - $ref: "#/components/parameters/committed_through"
        - $ref: "#/components/parameters/timeout"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/RevertPagesRequest"}}}
      responses:
        "200":
          description: The pages of the step are indexed.
          content: {application/json: {schema: {$ref: "#/components/schemas/RevertResponse"}}}
        "429": {$ref: "#/components/responses/RetryableError"}
        "503": {$ref: "#/components/responses/RetryableError"}
        default: {$ref: "#/components/responses/Error"}

  /v1/remove-observer:
    post:
      operationId: removeObserver
      security: [{token: [admin]}]
      tags: [operations]
      summary: Unregister an observer other than the link index's, and drop its notifications
      parameters:
        - {name: name, in: query, required: true, schema: {type: string, minLength: 1}, example: rd_pages}
        - $ref: "#/components/parameters/timeout"
      responses:
        "200":
          description: No shard has the observer. It may have been removed before.
          content: {application/json: {schema: {$ref: "#/components/schemas/Empty"}}}
        "429": {$ref: "#/components/responses/RetryableError"}
        "503": {$ref: "#/components/responses/RetryableError"}
        default: {$ref: "#/components/responses/Error"}

  /v1/events:
    get:
      operationId: listEvents
      tags: [operations]
      summary: List the events of the last 30 days
      description: Admin requests are listed only for a token of scope `admin`.
      parameters:
        - {name: since_time, in: query, description: Omits what ended before this time., schema: {type: string, format: date-time}}
        - {name: kind, in: query, description: Selects the events of one kind. An unknown kind gets 400., schema: {type: string}}
        - {name: limit, in: query, description: Keeps only this many of the newest events., schema: {type: integer, minimum: 1}}
        - $ref: "#/components/parameters/timeout"
      responses:
        "200":
          description: The events, and the lag of the last day.
          content: {application/json: {schema: {$ref: "#/components/schemas/EventLog"}}}
        "429": {$ref: "#/components/responses/RetryableError"}
        "503": {$ref: "#/components/responses/RetryableError"}
        default: {$ref: "#/components/responses/Error"}

  /v1/upgrade/status:
    get:
      operationId: getUpgradeStatus
      tags: [operations]
      summary: Get the cluster version, and the release of each node
      parameters:
        - $ref: "#/components/parameters/timeout"
      responses:
        "200":
          description: The status.
          content: {application/json: {schema: {$ref: "#/components/schemas/UpgradeStatus"}}}
        "429": {$ref: "#/components/responses/RetryableError"}
        "503": {$ref: "#/components/responses/RetryableError"}
        default: {$ref: "#/components/responses/Error"}

  /v1/upgrade/finalize:
    post:
      operationId: finalizeUpgrade
      security: [{token: [admin]}]
      tags: [operations]
      summary: Raise the cluster version to that of the binaries
      description: It rules out a rollback. It gets 409 while a coordinator is down, or a running node has an earlier release.
      parameters:
        - $ref: "#/components/parameters/timeout"
      responses:
        "200":
          description: Each shard with a running quorum has activated the version.
          content: {application/json: {schema: {$ref: "#/components/schemas/UpgradeStatus"}}}
        "429": {$ref: "#/components/responses/RetryableError"}
        "503": {$ref: "#/components/responses/RetryableError"}
        default: {$ref: "#/components/responses/Error"}

  /v1/maintenance/windows:
    get:
      operationId: listMaintenanceWindows
      tags: [operations]
      summary: List the maintenance windows
      parameters:
        - $ref: "#/components/parameters/timeout"
      responses:
        "200":
          description: The windows that have not ended.
          content: {application/json: {schema: {$ref: "#/components/schemas/MaintenanceResponse"}}}
        "429": {$ref: "#/components/responses/RetryableError"}
        "503": {$ref: "#/components/responses/RetryableError"}
        default: {$ref: "#/components/responses/Error"}

  /v1/maintenance:
    post:
      operationId: setMaintenance
      security: [{token: [admin]}]
      tags: [operations]
      summary: Move the leaders off a failure domain, and suspend its rebuilds
      description: It gets 409 if no node has the domain, or if a shard or the coordinators have no quorum without it.
      parameters:
        - {name: failure_domain, in: query, required: true, description: "A failure domain, or the name of a store that has none.", schema: {type: string}}
        - {name: duration, in: query, required: true, description: "From now on, such as 2h; at most 168h. 0 ends the window.", schema: {type: string}}
        - $ref: "#/components/parameters/timeout"
      responses:
        "200":
          description: The domain leads nothing.
          content: {application/json: {schema: {$ref: "#/components/schemas/MaintenanceResponse"}}}
        "429": {$ref: "#/components/responses/RetryableError"}
        "503": {$ref: "#/components/responses/RetryableError"}
        default: {$ref: "#/components/responses/Error"}

  /v1/drain:
    post:
      operationId: drainStore
      security: [{token: [admin]}]
      tags: [operations]
      summary: Move every replica off a store
      parameters:
        - $ref: "#/components/parameters/store"
        - {name: dry_run, in: query, description: "Move nothing, and return `store`.", schema: {type: boolean}}
        - $ref: "#/components/parameters/timeout"
      responses:
        "200":
          description: The store holds no replica, unless this is a dry run.
          content: {application/json: {schema: {$ref: "#/components/schemas/DrainResponse"}}}
        "429": {$ref: "#/components/responses/RetryableError"}
        "503": {$ref: "#/components/responses/RetryableError"}
        default: {$ref: "#/components/responses/Error"}

  /v1/declare-lost:
    post:
      operationId: declareStoreLost
      security: [{token: [admin]}]
      tags: [operations]
      summary: Declare that the disk of a store will not come back
      parameters:
        - $ref: "#/components/parameters/store"
        - $ref: "#/components/parameters/timeout"
      responses:
        "200":
          description: The store's replicas will be rebuilt.
          content: {application/json: {schema: {$ref: "#/components/schemas/Empty"}}}
        "429": {$ref: "#/components/responses/RetryableError"}
        "503": {$ref: "#/components/responses/RetryableError"}
        default: {$ref: "#/components/responses/Error"}

components:
  securitySchemes:
    token:
      type: http
      scheme: bearer
      description: Required by a gateway that serves HTTPS. Scope `admin` includes `write`, which includes `read`.
  parameters:
    call_timestamp:
      name: Cutwater-Call-Timestamp
      in: header
      description: >-
        The `call_timestamp` of a listing of the feeds, requested for this call. A delayed copy of the request then changes no feed
        that was created later. A creation gets 409 if any feed was deleted since: repeat it with a new timestamp.
      schema: {$ref: "#/components/schemas/Timestamp"}
    import_attempt:
      name: Cutwater-Import-Attempt
      in: header
      description: >-
        The `timestamp` and the `checkpoint` of the last `attempt`, with a space between them. After the input of an initial load,
        the checkpoint is the latest of its pages. The request gets 409 if the cluster has been replaced or rolled back since.
        A chunk, receipt or end of a restore can get 410 after a reboot of most coordinators: list the receipts again, and continue from those.
      schema: {type: string}
    domain:
      name: domain
      in: query
      description: A registrable domain. Selects the links to it, and its counts, summary and pages. Any other host gets 400.
      schema: {type: string}
    url_prefix:
      name: url_prefix
      in: query
      description: A prefix of URLs, with their scheme and whole host and no fragment. Selects the links to the URLs that start with it, and their counts and pages.
      schema: {type: string}
    partition:
      name: partition
      in: query
      description: "`I/N` selects share I, from 1, of N disjoint shares that together have every row. N is at most 1,024."
      schema: {type: string, default: 1/1}
    backup:
      name: backup
      in: query
      required: true
      description: The `id` in the manifest of the backup.
      schema: {type: string, minLength: 1, maxLength: 64}
    timeout:
      name: timeout
      in: query
      description: A positive duration, after which the request fails with 504, or a wait for blocked pages with 409. The default is 30s for queries, lookups, status, overview, shards, scan, the lists of blocks and observers, and declare-lost; 1m for the requests of a backup, and the chunks, receipts and progress of a restore; and none for the others.
      schema: {type: string, pattern: '^([0-9.]+(ns|us|µs|ms|s|m|h))+$'}
      example: 30s
    url:
      name: url
      in: query
      required: true
      description: An absolute http or https URL. It is normalized first, and may then have 4,096 bytes.
      schema: {type: string, minLength: 1}
      example: https://example.com/
    block_url: {name: url, in: query, description: "One URL. Give exactly one of `url`, `url_prefix` and `domain`.", schema: {type: string}}
    revert_backup: {name: backup, in: query, description: The ID and the partition of the backup to return to., schema: {type: string}}
    revert_dry_run: {name: dry_run, in: query, description: "Change nothing, and list the pages.", schema: {type: boolean}}
    revert_cursor: {name: cursor, in: query, description: "In a dry run, the `cursor` of the previous response.", schema: {type: string}}
    revert_restart: {name: restart, in: query, description: "A new ID, such as a UUID, begins the revert again at a new snapshot.", schema: {type: string, maxLength: 64}}
    revert_snapshot: {name: snapshot, in: query, description: The `snapshot` of the previous response. The request fails with `superseded` if the revert has another., schema: {$ref: "#/components/schemas/Token"}}
    committed_through: {name: committed_through, in: query, description: "Keep the page versions that were committed after this timestamp. Pass it in every step. One in the future, or from before the last restore, gets 400.", schema: {$ref: "#/components/schemas/Timestamp"}}
    block_url_prefix: {name: url_prefix, in: query, description: "A prefix of URLs, with their scheme and whole host and no fragment. It is normalized, but a final `.` or `..` stays.", schema: {type: string}}
    block_domain: {name: domain, in: query, description: A registrable domain., schema: {type: string}}
    follow_redirects:
      name: follow_redirects
      in: query
      description: Include the links to the `sources` that `/v1/redirects` lists for the URL, unless it is blocked.
      schema: {type: boolean}
    limit:
      name: limit
      in: query
      description: The most items to return.
      schema: {type: integer, minimum: 1, maximum: 10000, default: 100}
    cursor:
      name: cursor
      in: query
      description: The `next_cursor` of the previous page. It fixes the snapshot and overrides the snapshot parameters, on any gateway, until garbage collection passes that snapshot. Each use holds that off for a minute.
      schema: {type: string}
    fresh:
      name: fresh
      in: query
      description: Read at a snapshot taken after the request arrived. That may wait for transactions that are committing, but not for indexing.
      schema: {type: boolean}
    min_snapshot:
      name: min_snapshot
      in: query
      description: Read at this timestamp or a later one.
      schema: {$ref: "#/components/schemas/Token"}
    indexed_through:
      name: indexed_through
      in: query
      description: First wait until the views reflect every change committed at or below this timestamp.
      schema: {$ref: "#/components/schemas/Token"}
    snapshot:
      name: snapshot
      in: query
      description: Read at exactly the `snapshot` of an earlier answer. Excludes `fresh`, `min_snapshot` and `indexed_through`.
      schema: {$ref: "#/components/schemas/Token"}
    index_id:
      name: index_id
      in: query
      description: The `index_id` of an earlier answer. On any other index the request gets 410.
      schema: {$ref: "#/components/schemas/Timestamp"}
    store:
      name: store
      in: query
      required: true
      description: The name or the ID of a store.
      schema: {type: string, minLength: 1}

  responses:
    Error:
      description: The request failed. `error.code` classifies the cause, and `error.message` names it.
      content: {application/json: {schema: {$ref: "#/components/schemas/ErrorResponse"}}}
    RetryableError:
      description: The gateway or the cluster is overloaded (429) or unavailable (503). Repeat the request.
      headers:
        Retry-After: {required: true, description: Seconds until capacity is expected., schema: {type: integer, minimum: 1}}
      content: {application/json: {schema: {$ref: "#/components/schemas/ErrorResponse"}}}

  schemas:
    Timestamp:
      type: string
      pattern: ^[0-9]{1,20}$
      description: Unix milliseconds shifted left by 18 bits, plus a counter.
      examples: ["471658920384921601"]
    Token:
      type: string
      pattern: ^(0|[0-9]{1,20}\.[A-Za-z0-9_-]+)$
      description: |
        A timestamp, a dot, and an opaque suffix that names its timeline. Pass it back unchanged. A bare
        timestamp gets 400, and a token of another cluster or of commits that may be lost gets 410.
    FeedName: {type: string, pattern: "^[A-Za-z0-9][A-Za-z0-9._-]{0,63}$"}
    Feed:
      type: object
      required: [name, checkpoint, lag_ms, max_lag_ms, retained_bytes]
      properties:
        name: {$ref: "#/components/schemas/FeedName"}
        checkpoint: {$ref: "#/components/schemas/Token"}
        lag_ms: {$ref: "#/components/schemas/Count", description: The age of the checkpoint.}
        max_lag_ms: {$ref: "#/components/schemas/Count"}
        retained_bytes: {$ref: "#/components/schemas/Count", description: An estimate of what all stores have flushed since the checkpoint.}
        expiry_cause: {type: string, enum: [max_lag, disk_space, new_history], description: Absent until the feed expires.}
    Feeds:
      type: object
      required: [feeds]
      properties:
        feeds: {type: array, items: {$ref: "#/components/schemas/Feed"}}
        call_timestamp: {$ref: "#/components/schemas/Timestamp"}
    ConvertedCheckpoint:
      type: object
      required: [checkpoint, index_id]
      properties:
        checkpoint: {$ref: "#/components/schemas/Token"}
        index_id: {$ref: "#/components/schemas/Timestamp"}
    Count: {type: integer, format: int64, minimum: 0}
    CountByName:
      type: object
      additionalProperties: {$ref: "#/components/schemas/Count"}
    Rel:
      type: array
      items: {type: string, enum: [nofollow, ugc, sponsored]}
    Empty: {type: object}
    EventLog:
      type: object
      required: [events, lag_samples]
      properties:
        events:
          type: array
          description: Oldest first.
          items:
            type: object
            required: [time, kind, message]
            properties:
              time: {type: string, format: date-time, description: The start of the event.}
              kind: {type: string, description: "`election`, `node_state`, `move`, `split`, `merge`, `lag`, or the command of an admin request."}
              message: {type: string}
              duration_ms: {$ref: "#/components/schemas/Count"}
              unfinished: {type: boolean, description: The end of the span or request has not been recorded.}
              store: {type: string}
              coordinator: {type: string}
              state: {type: string, description: The new state of that node.}
              shard: {$ref: "#/components/schemas/Count"}
              max_lag_ms: {$ref: "#/components/schemas/Count"}
              token_name: {type: string, description: The name of the file with the hash of the request's token.}
              error: {type: string, description: The message of a failed request.}
        lag_samples:
          type: array
          description: The greatest lag of any shard in each minute, oldest first.
          items:
            type: object
            required: [time, max_lag_ms]
            properties:
              time: {type: string, format: date-time}
              max_lag_ms: {$ref: "#/components/schemas/Count"}
    UpgradeStatus:
      type: object
      required: [cluster_version, pending_shards, nodes]
      properties:
        cluster_version: {$ref: "#/components/schemas/Count", description: The finalized version.}
        pending_shards: {$ref: "#/components/schemas/Count", description: The shards that have not activated it.}
        nodes:
          type: array
          items:
            type: object
            required: [role, name, running, release, max_cluster_version]
            properties:
              role: {type: string, enum: [coordinator, store, worker, gateway]}
              name: {type: string}
              running: {type: boolean}
              release: {type: string, description: Empty if the node has not reported to the coordinators' leader.}
              max_cluster_version: {$ref: "#/components/schemas/Count"}
    MaintenanceWindow:
      type: object
      required: [failure_domain, end_time, store_count, leader_count]
      properties:
        failure_domain: {type: string}
        end_time: {type: string, format: date-time}
        store_count: {$ref: "#/components/schemas/Count"}
        leader_count: {$ref: "#/components/schemas/Count", description: The leaders of shards and of the coordinators that still run there.}
    MaintenanceResponse:
      type: object
      required: [windows]
      properties:
        windows: {type: array, items: {$ref: "#/components/schemas/MaintenanceWindow"}}
    DrainResponse:
      type: object
      properties:
        store: {type: string, description: "Only after a dry run: the ID of the store of that name, preferring one that is not lost, or the request's value if that is not exactly one store."}
    Snapshot:
      type: object
      required: [snapshot, index_id, snapshot_age_ms]
      properties:
        index_id: {$ref: "#/components/schemas/Timestamp"}
        snapshot: {$ref: "#/components/schemas/Token"}
        snapshot_age_ms: {$ref: "#/components/schemas/Count", description: By the gateway's clock.}

    ErrorResponse:
      type: object
      required: [error]
      properties:
        error:
          type: object
          required: [code, message]
          properties:
            code:
              type: string
              enum: [invalid_request, unauthorized, forbidden, not_found, method_not_allowed, blocked, superseded, refused, restore_refused, snapshot_too_old, step_unavailable, overloaded, internal, unavailable, timeout]
              description: |
                - `invalid_request` (400): a bad parameter or body, or an operator command that the cluster refuses
                - `unauthorized` (401): the token is missing or unknown
                - `forbidden` (403): a token of too low a scope, a browser's cross-origin request, or a foreign Host on a loopback address
                - `not_found` (404), `method_not_allowed` (405): no such endpoint, export file or method
                - `blocked` (409): the pages in `blocked_rows` hold the watermark back, or a change of a block has not reached them
                - `superseded` (409): a concurrent request has reversed this change of a block
                - `refused` (409): the cluster's state does not allow the upgrade or maintenance request
                - `restore_refused` (409): the cluster has data, or is not restoring that backup
                - `snapshot_too_old` (410): garbage collection has passed the snapshot, cursor or checkpoint, or it is of another index or of lost commits
                - `step_unavailable` (410): the step is neither the last nor the next one of its expiry run, or its URLs are no longer stored
                - `overloaded` (429): a queue, a concurrency limit or the disks are full
                - `internal` (500): stored data is malformed, or a bug
                - `unavailable` (503): the gateway is starting or stopping, or a shard has no leader or is being restored
                - `timeout` (504): the request's `timeout` expired
            message: {type: string, minLength: 1}
            blocked_rows: {type: array, items: {$ref: "#/components/schemas/BlockedRow"}}
    BlockedRow:
      type: object
      description: A page that holds the watermark back. It is retried with backoff.
      required: [url, cause, quarantined]
      properties:
        url: {type: string}
        cause: {type: string}
        quarantined: {type: boolean, description: "True if the observer has failed on the page three times, and false if it has failed less often or the page waits for an unavailable shard."}

    PageChange:
      type: object
      description: One line of JSON Lines. It has exactly one of `links`, `html`, `redirect_to`, `deleted` and `not_modified`. Unknown fields are ignored. This is the form that an export writes and that clients should send; ingest also accepts the forms that data tools write, such as Unix times, a string as `rel`, and an empty `links` beside `deleted` (docs/reference/input.md).
      required: [url, fetched_at]
      properties:
        url: {type: string}
        fetched_at: {type: string, format: date-time, description: "For one URL the latest wins, in any arrival order. At most 24 hours in the future."}
        content_hash: {type: string, description: Opaque. The default is a hash of the visible text of `html`.}
        links:
          type: array
          items:
            oneOf:
              - {type: string, description: A URL.}
              - type: object
                required: [url]
                properties:
                  url: {type: string, description: Resolved against the page's URL.}
                  anchor: {type: string}
                  rel: {type: array, items: {type: string}}
        html: {type: string}
        not_modified: {type: boolean, description: "The URL was seen unchanged, which only postpones its expiry."}
        last_seen_at: {type: string, format: date-time, description: The time of the latest such record after `fetched_at`.}
        declared_canonical_url: {type: string, description: "Resolved against the page's URL. The default is the canonical link of `html`."}
        noindex: {type: boolean, description: Also set by a robots directive in `html`.}
        metadata: {description: "Opaque, up to 4,096 bytes. A value that is not a string is kept as its JSON text."}
        redirect_to: {type: string}
        deleted: {type: boolean}
        deletion_reason: {type: string, enum: [gone, non_html, expired, blocked, reverted], description: "Why the page is deleted. The default is `gone`."}
        revoked_through: {type: string, format: date-time, description: "A revert has restored this version, which wins over all up to this `fetched_at` and `revoked_revision`."}
        revoked_revision: {type: integer, format: int64}
        revert_generation: {type: integer, format: int64, description: Orders the reverts of a page that have revoked the same version. From 2^30 on it also encodes the latest time of a fetch that can have lost to a revert.}
        revision: {type: integer, format: int64, description: "Of two changes with one `fetched_at`, the greater revision wins. The default is 0."}
        not_modified_revoked_before: {type: string, format: date-time, description: "A revert has revoked the not-modified records before this time, and has restored `last_seen_at`."}
        erased_digest: {type: string, description: Identifies the version that a block has deleted or removed links from.}
        fetched_at_remainder_ns: {type: integer, minimum: -999, maximum: 999, description: Added to `fetched_at` if that is a whole microsecond.}
        last_seen_at_remainder_ns: {type: integer, minimum: -999, maximum: 999}
        revoked_through_remainder_ns: {type: integer, minimum: -999, maximum: 999}
        revision_digits: {type: string, description: "The exact `revision`, which counts if that is absent. A line whose `revision` is this value rounded to floating point is rejected."}
        revoked_revision_digits: {type: string}
        truncated: {type: boolean, description: Links past the limit per page were dropped.}
        omits_links: {type: boolean, description: "A block hid further links, so this line loses a tie against the complete one."}
      oneOf:
        - required: [links]
        - required: [html]
        - required: [redirect_to]
        - {required: [deleted], properties: {deleted: {const: true}}}
        - {required: [not_modified], properties: {not_modified: {const: true}}}
    IngestCheckResponse:
      type: object
      required: [index_id]
      properties:
        index_id: {$ref: "#/components/schemas/Timestamp", description: The index that has the records.}

    IngestResponse:
      type: object
      required: [commit_timestamp, committed, unchanged, skipped, rejected, dropped_links, skipped_by_reason, rejected_by_reason, rejections]
      properties:
        index_id: {$ref: "#/components/schemas/Timestamp", description: "The index that has the valid records, as in `/v1/ready`. Absent if there is none."}
        checkpoint: {$ref: "#/components/schemas/Token", description: "For `create_checkpoint`, if a record was valid: the argument of `/v1/check-ingest` for these records."}
        commit_timestamp: {$ref: "#/components/schemas/Token", description: "At this timestamp each valid record, or a version that wins over it, is committed. 0 if no record was valid."}
        blocks_unchecked: {type: boolean, description: "The block list was not readable, so `committed` may count blocked pages, which the workers delete."}
        committed: {$ref: "#/components/schemas/Count", description: Valid page changes.}
        unchanged: {$ref: "#/components/schemas/Count", description: "Those of `committed` that needed no write: replays and losing versions."}
        skipped: {$ref: "#/components/schemas/Count", description: "Valid records that describe no page change, such as WARC requests."}
        rejected: {$ref: "#/components/schemas/Count", description: Invalid records.}
        dropped_links: {$ref: "#/components/schemas/Count", description: Links whose target was unusable or past a limit.}
        skipped_by_reason: {$ref: "#/components/schemas/CountByName"}
        rejected_by_reason: {$ref: "#/components/schemas/CountByName"}
        rejections:
          type: array
          description: The first invalid records.
          maxItems: 1000
          items:
            type: object
            required: [reason, cause]
            properties:
              line: {type: integer, minimum: 1, description: For JSON Lines.}
              record: {type: integer, minimum: 1, description: For WARC and WAT.}
              reason: {type: string, description: A key of `rejected_by_reason`.}
              cause: {type: string}
    ReadyResponse:
      type: object
      required: [index_id, confirmed]
      properties:
        index_id: {$ref: "#/components/schemas/Timestamp", description: "When the index was created, restored or recovered from a lost quorum. While it is the same, no commit is lost, within the limits of docs/concepts/guarantees.md."}
        confirmed: {type: boolean, description: False if the coordinators did not answer. `index_id` may then be stale.}

    WaitResponse:
      allOf:
        - $ref: "#/components/schemas/Snapshot"
        - type: object
          required: [processed]
          properties:
            processed: {$ref: "#/components/schemas/Timestamp", description: Changes at or below it are reflected at `snapshot` and later.}

    InlinkCountRow:
      type: object
      required: [target, count]
      properties:
        target: {type: string}
        count: {$ref: "#/components/schemas/Count"}
    CountResponse:
      allOf:
        - $ref: "#/components/schemas/InlinkCountRow"
        - {type: object, properties: {redirects: {$ref: "#/components/schemas/FollowedRedirects"}}}
        - $ref: "#/components/schemas/Snapshot"
    Block:
      type: object
      required: [kind, pattern]
      properties:
        kind: {type: string, enum: [url, url_prefix, domain]}
        pattern: {type: string}
    BlockResponse:
      allOf:
        - $ref: "#/components/schemas/Block"
        - $ref: "#/components/schemas/Snapshot"
    PageBlocksResponse:
      allOf:
        - type: object
          required: [hidden_links]
          properties:
            blocks: {type: array, items: {$ref: "#/components/schemas/Block"}, description: Those that match the URL.}
            applying: {type: boolean, description: None of those has reached all pages yet.}
            hidden_links: {$ref: "#/components/schemas/Count"}
            link_blocks: {type: array, items: {$ref: "#/components/schemas/Block"}, description: Those that match the hidden links. Only for scope `admin`.}
        - $ref: "#/components/schemas/Snapshot"
    BlockStatus:
      allOf:
        - $ref: "#/components/schemas/Block"
        - {type: object, required: [state], properties: {state: {type: string, enum: [applying, active, removing]}}}
    BlockListVersion:
      {type: object, required: [version], properties: {version: {type: string}}}
    BlocksResponse:
      allOf:
        - {type: object, required: [blocks], properties: {blocks: {type: array, items: {$ref: "#/components/schemas/BlockStatus"}}}}
        - $ref: "#/components/schemas/Snapshot"
    RevertResponse:
      type: object
      required: [restored, removed, kept, blocked, snapshot, complete, already_complete, start_row, next_row, end_row]
      properties:
        restored: {type: integer, format: int64, description: Pages of all steps so far that have their earlier version or not-modified record again.}
        removed: {type: integer, format: int64, description: Pages that had no earlier version.}
        kept: {type: integer, format: int64, description: Pages that were crawled again after the revert began.}
        blocked: {type: integer, format: int64, description: Pages whose earlier version a block keeps out.}
        snapshot: {$ref: "#/components/schemas/Token"}
        complete: {type: boolean}
        already_complete: {type: boolean, description: An earlier request has completed the revert.}
        start_row: {type: string, description: "The start of the rows, in base64."}
        next_row: {type: string, description: "The first row that remains, in base64."}
        end_row: {type: string, description: "The end of the rows, in base64."}
        missing_rows: {type: array, items: {type: string}, description: The step has done nothing. Repeat it with the values of these pages.}
        cursor: {type: string}
        pages:
          type: array
          description: The pages of this step of a dry run.
          items:
            type: object
            required: [url, action]
            properties:
              url: {type: string}
              action: {type: string, enum: [restored, removed, kept, blocked]}

    RevertPagesRequest:
      type: object
      required: [start_row, end_row, pages, last]
      properties:
        start_row: {type: string, description: In base64.}
        end_row: {type: string, description: In base64.}
        last: {type: boolean, description: The backup covers no later row.}
        backup_timestamp: {type: string, description: "The timestamp of the snapshot of a backup of this index. The request gets 400 if `pages` lacks a page that is unchanged since."}
        pages:
          type: array
          description: All cells of column `s` of table `pg` that the backup has in these rows, in order.
          items:
            type: object
            required: [row, sha256]
            properties:
              row: {type: string, description: In base64.}
              sha256: {type: string, description: "That of the value, in base64."}
              value: {type: string, description: In base64. Needed only for `missing_rows`.}
        not_modified_records:
          type: array
          description: All such cells of column `t`. Without this field, the not-modified records of the index stay.
          items:
            type: object
            required: [row, value]
            properties:
              row: {type: string, description: In base64.}
              value: {type: string, description: In base64.}

    ExpireResponse:
      type: object
      required: [scanned, expired, timestamp]
      properties:
        scanned: {$ref: "#/components/schemas/Count"}
        expired: {type: array, items: {type: string}}
        next_after: {type: string, description: Absent after the last range.}
        timestamp: {$ref: "#/components/schemas/Timestamp"}
    FollowedRedirects:
      type: object
      description: Present with `follow_redirects`.
      required: [source_count, truncated]
      properties:
        source_count: {$ref: "#/components/schemas/Count", description: The included URLs from which redirects lead to the target.}
        truncated: {type: boolean, description: "There are more, so `count` is a lower bound."}
    RedirectsResponse:
      allOf:
        - $ref: "#/components/schemas/Snapshot"
        - type: object
          required: [url, chain, loop, chain_truncated, sources, truncated]
          properties:
            url: {type: string}
            chain: {type: array, maxItems: 10, items: {type: string}, description: The target of each hop from `url`.}
            loop: {type: boolean, description: The last item of `chain` is `url` or an earlier item.}
            chain_truncated: {type: boolean}
            sources:
              type: array
              description: The URLs from which redirects lead to `url`, by `hops`.
              maxItems: 1000
              items:
                type: object
                required: [url, redirect_to, hops, count]
                properties:
                  url: {type: string}
                  redirect_to: {type: string}
                  hops: {type: integer, minimum: 1, maximum: 10}
                  count: {$ref: "#/components/schemas/Count", description: The links to this URL itself.}
            truncated: {type: boolean, description: There are more sources.}
    Inlink:
      type: object
      required: [source, anchor, rel]
      properties:
        via: {type: string, description: "With `follow_redirects`, the URL that the link names, unless that is the target."}
        source: {type: string}
        anchor: {type: string}
        rel: {$ref: "#/components/schemas/Rel"}
    InlinkRow:
      allOf:
        - {type: object, required: [target], properties: {target: {type: string}}}
        - $ref: "#/components/schemas/Inlink"
    InlinkList:
      type: object
      required: [count, inlinks]
      properties:
        count: {$ref: "#/components/schemas/Count", description: The links in all pages.}
        inlinks: {type: array, items: {$ref: "#/components/schemas/Inlink"}}
        next_cursor: {type: string, description: Absent on the last page.}
    InlinksResponse:
      allOf:
        - {type: object, properties: {redirects: {$ref: "#/components/schemas/FollowedRedirects"}}}
        - {type: object, required: [target], properties: {target: {type: string}}}
        - $ref: "#/components/schemas/InlinkList"
        - $ref: "#/components/schemas/Snapshot"
    ClusterRow:
      type: object
      required: [content_hash, size, canonical_url, preferred_url]
      properties:
        content_hash: {type: string}
        size: {$ref: "#/components/schemas/Count", description: "0, with empty strings, for a URL in no cluster."}
        canonical_url: {type: string, description: "The shortest member, ties broken bytewise."}
        preferred_url: {type: string, description: "The member without `noindex` that most of the first 32 members declare canonical, or else the shortest of those without `noindex`. Empty if there is none."}
    Cluster:
      allOf:
        - $ref: "#/components/schemas/ClusterRow"
        - type: object
          required: [members]
          properties:
            members: {type: array, items: {type: string}, description: "By length, then bytewise."}
            next_cursor: {type: string, description: Absent on the last page.}
    DuplicatesResponse:
      allOf:
        - {type: object, required: [url], properties: {url: {type: string}}}
        - $ref: "#/components/schemas/Cluster"
        - $ref: "#/components/schemas/Snapshot"
    DomainSummary:
      type: object
      required: [domain, pages, outlinks, inlinks, external_inlinks]
      properties:
        domain: {type: string}
        pages: {$ref: "#/components/schemas/Count", description: Live pages.}
        outlinks: {$ref: "#/components/schemas/Count"}
        inlinks: {$ref: "#/components/schemas/Count"}
        external_inlinks: {$ref: "#/components/schemas/Count", description: Those of `inlinks` from another domain.}
        referring_domains: {$ref: "#/components/schemas/Count", description: Absent unless the ranking views are complete.}
    DomainResponse:
      allOf:
        - $ref: "#/components/schemas/DomainSummary"
        - $ref: "#/components/schemas/Snapshot"
        - $ref: "#/components/schemas/RankingStatus"
    RankingStatus:
      type: object
      properties:
        ranking_views: {type: string, enum: [complete, filling, disabled]}
        ranking_watermark: {$ref: "#/components/schemas/Timestamp", description: The ranking views reflect every change at or below it. Absent if the gateway knows of none for the snapshot.}
        ranking_lag_ms: {$ref: "#/components/schemas/Count", description: How far `ranking_watermark` is behind the snapshot.}
    LinkFeatures:
      type: object
      required: [target, external_inlinks, followed_external_inlinks, referring_domains, anchors]
      properties:
        target: {type: string}
        external_inlinks: {$ref: "#/components/schemas/Count"}
        followed_external_inlinks: {$ref: "#/components/schemas/Count"}
        referring_domains: {$ref: "#/components/schemas/Count"}
        anchors:
          type: array
          description: The commonest non-empty anchors of the external links, with ties in byte order.
          maxItems: 32
          items: {type: object, required: [text, links], properties: {text: {type: string}, links: {$ref: "#/components/schemas/Count"}}}
    Features:
      allOf:
        - $ref: "#/components/schemas/LinkFeatures"
        - {type: object, required: [inlinks], properties: {inlinks: {$ref: "#/components/schemas/Count"}}}
    FeaturesResponse:
      allOf:
        - $ref: "#/components/schemas/Features"
        - type: object
          properties:
            consolidated:
              type: object
              description: Present with `consolidate`.
              required: [url_count, truncated]
              properties:
                url_count: {$ref: "#/components/schemas/Count", description: The other URLs that are included.}
                truncated: {type: boolean, description: There are more.}
        - $ref: "#/components/schemas/Snapshot"
        - $ref: "#/components/schemas/RankingStatus"
    DomainLink:
      type: object
      required: [source_domain, target_domain, links, followed_links]
      properties:
        source_domain: {type: string}
        target_domain: {type: string}
        links: {$ref: "#/components/schemas/Count"}
        followed_links: {$ref: "#/components/schemas/Count"}
    ReferrersResponse:
      allOf:
        - type: object
          required: [domain, referring_domains, referrers]
          properties:
            domain: {type: string}
            referring_domains: {$ref: "#/components/schemas/Count"}
            referrers: {type: array, items: {$ref: "#/components/schemas/DomainLink"}}
            next_cursor: {type: string, description: Absent on the last page.}
        - $ref: "#/components/schemas/Snapshot"
        - $ref: "#/components/schemas/RankingStatus"
    TopURLsResponse:
      allOf:
        - {type: object, required: [results], properties: {results: {type: array, items: {$ref: "#/components/schemas/LinkFeatures"}}}}
        - $ref: "#/components/schemas/Snapshot"
        - $ref: "#/components/schemas/RankingStatus"
    TopDomainsResponse:
      allOf:
        - {type: object, required: [results], properties: {results: {type: array, items: {$ref: "#/components/schemas/DomainSummary"}}}}
        - $ref: "#/components/schemas/Snapshot"
        - $ref: "#/components/schemas/RankingStatus"
    TopClustersResponse:
      allOf:
        - {type: object, required: [results], properties: {results: {type: array, items: {$ref: "#/components/schemas/ClusterRow"}}}}
        - $ref: "#/components/schemas/Snapshot"
        - $ref: "#/components/schemas/RankingStatus"
    PageSummary:
      type: object
      required: [state, link_count, pending]
      properties:
        state: {type: string, enum: [live, redirect, deleted, absent]}
        last_seen_at: {type: string, format: date-time}
        declared_canonical_url: {type: string}
        noindex: {type: boolean}
        metadata: {type: string}
        revision: {type: integer, format: int64}
        deletion_reason: {type: string, enum: [gone, non_html, expired, blocked, reverted]}
        revoked_through: {type: string, format: date-time, description: A revert has revoked the versions up to this fetch time.}
        fetched_at: {type: string, format: date-time}
        redirect_to: {type: string}
        content_hash: {type: string}
        link_count: {$ref: "#/components/schemas/Count"}
        truncated: {type: boolean, description: Links past the limit per page were dropped.}
        pending: {type: boolean, description: A newer version is committed and not yet indexed.}
    PageResponse:
      allOf:
        - type: object
          required: [url, links]
          properties:
            url: {type: string}
            links:
              type: array
              items:
                type: object
                required: [url, anchor, rel]
                properties:
                  url: {type: string}
                  anchor: {type: string}
                  rel: {$ref: "#/components/schemas/Rel"}
        - $ref: "#/components/schemas/PageSummary"
        - $ref: "#/components/schemas/Snapshot"
    LookupRequest:
      type: object
      required: [urls]
      additionalProperties: false
      properties:
        urls: {type: array, minItems: 1, maxItems: 1000, items: {type: string}}
        views:
          type: array
          description: The default is `count` alone.
          items: {type: string, enum: [count, inlinks, duplicates, domain, page, features]}
        follow_redirects: {type: boolean, description: "Makes `count`, `inlinks` and `features` include the URLs that redirect to each URL."}
        limit: {type: integer, minimum: 0, maximum: 10000, description: "Items per list. All lists together hold 10,000 at most. The default, also for 0, is 100 or as many as fit."}
    LookupResponse:
      allOf:
        - type: object
          required: [results]
          properties:
            results:
              type: array
              items:
                type: object
                description: The requested views of one URL. Continue a list's `next_cursor` on its own endpoint.
                required: [url]
                properties:
                  url: {type: string, description: "Normalized, unless `error` is set."}
                  error: {type: string, description: Why `url` is invalid. No view is then set.}
                  count: {$ref: "#/components/schemas/Count"}
                  inlinks: {$ref: "#/components/schemas/InlinkList"}
                  duplicates: {$ref: "#/components/schemas/Cluster"}
                  domain: {$ref: "#/components/schemas/DomainSummary"}
                  page: {$ref: "#/components/schemas/PageSummary"}
                  features: {$ref: "#/components/schemas/Features"}
                  redirects: {$ref: "#/components/schemas/FollowedRedirects"}
        - $ref: "#/components/schemas/Snapshot"
        - $ref: "#/components/schemas/RankingStatus"

    BeginEvent:
      type: object
      required: [type, since, until, index_id]
      properties:
        index_id: {$ref: "#/components/schemas/Timestamp"}
        type: {const: begin}
        since: {$ref: "#/components/schemas/Token"}
        until: {$ref: "#/components/schemas/Token", description: The batch's checkpoint.}
    CheckpointEvent:
      type: object
      required: [type, checkpoint, index_id, events]
      properties:
        index_id: {$ref: "#/components/schemas/Timestamp"}
        type: {const: checkpoint}
        checkpoint: {$ref: "#/components/schemas/Token"}
        events: {$ref: "#/components/schemas/Count", description: The lines between `begin` and this one.}
    LinkEvent:
      allOf:
        - type: object
          required: [type]
          properties:
            type: {enum: [link_added, link_changed]}
            old_anchor: {type: string, description: Only in `link_changed`.}
            old_rel: {type: array, items: {type: string}}
        - $ref: "#/components/schemas/InlinkRow"
    LinkRemovedEvent:
      type: object
      required: [type, target, source, old_anchor, old_rel]
      properties:
        old_anchor: {type: string}
        old_rel: {type: array, items: {type: string}}
        type: {const: link_removed}
        target: {type: string}
        source: {type: string}
    CountEvent:
      type: object
      required: [type, target, delta]
      properties:
        type: {const: count}
        target: {type: string}
        delta: {type: integer, format: int64}
        count: {$ref: "#/components/schemas/Count", description: Only with `totals`.}
    ClusterEvent:
      description: The new state of a cluster. Its `size` is 0 if no member is left.
      allOf:
        - {type: object, required: [type], properties: {type: {const: cluster}}}
        - $ref: "#/components/schemas/ClusterRow"
    DomainEvent:
      type: object
      description: The four totals are present only with `totals`.
      required: [type, domain, delta]
      properties:
        type: {const: domain}
        domain: {type: string}
        pages: {$ref: "#/components/schemas/Count"}
        outlinks: {$ref: "#/components/schemas/Count"}
        inlinks: {$ref: "#/components/schemas/Count"}
        external_inlinks: {$ref: "#/components/schemas/Count"}
        delta:
          type: object
          required: [pages, outlinks, inlinks, external_inlinks]
          properties:
            pages: {type: integer, format: int64}
            outlinks: {type: integer, format: int64}
            inlinks: {type: integer, format: int64}
            external_inlinks: {type: integer, format: int64}
    FeaturesEvent:
      description: The new values of the row, which are zero if it is gone.
      allOf:
        - {type: object, required: [type], properties: {type: {const: features}}}
        - $ref: "#/components/schemas/LinkFeatures"
    DomainLinkEvent:
      description: The new values of the row, which are zero if it is gone.
      allOf:
        - {type: object, required: [type], properties: {type: {const: domain_link}}}
        - $ref: "#/components/schemas/DomainLink"
    ReferringDomainsEvent:
      description: The new values of the row, which are zero if it is gone.
      allOf:
        - {type: object, required: [type], properties: {type: {const: referring_domains}}}
        - {type: object, required: [domain, referring_domains], properties: {domain: {type: string}, referring_domains: {$ref: "#/components/schemas/Count"}}}
    PageEvent:
      description: The new indexed version of a page.
      allOf:
        - {type: object, required: [type], properties: {type: {const: page}}}
        - $ref: "#/components/schemas/PageChange"

    BackupResponse:
      type: object
      required: [snapshot, index_id, schema_version, cursors, observers]
      properties:
        index_id: {$ref: "#/components/schemas/Timestamp"}
        snapshot: {$ref: "#/components/schemas/Token"}
        schema_version: {type: string, description: "That of the link index, with the suffix `-cluster8` if a restore needs cluster version 8."}
        cursors: {type: array, items: {type: string}, description: "The start of each range, which may be read concurrently."}
        observers: {type: array, items: {$ref: "#/components/schemas/Observer"}}
        last_removal_timestamp:
          $ref: "#/components/schemas/Timestamp"
          description: The latest removal of a listed observer without a backfill. A backup that began earlier may lack its notifications.
    FinishRestoreRequest:
      type: object
      required: [observers]
      properties:
        observers: {type: array, items: {$ref: "#/components/schemas/Observer"}}
    Observer:
      type: object
      required: [name, table, column_base64]
      properties:
        name: {type: string}
        name_base64: {type: string, description: Replaces a name that is not UTF-8.}
        table: {type: string}
        column_base64: {type: string}
        backfill_timestamp: {$ref: "#/components/schemas/Timestamp"}
        backfill_column_base64: {type: string}
        registration_timestamp: {$ref: "#/components/schemas/Timestamp"}
        backfilling: {type: boolean, description: A restore starts the backfill again.}
    Difference:
      type: object
      required: [view, row, expected, actual]
      properties:
        view: {type: string}
        row: {type: string}
        expected: {type: string, description: Empty for an extra row.}
        actual: {type: string, description: Empty for a missing row.}
    ExportPlan:
      allOf:
        - type: object
          required: [files]
          properties:
            files:
              type: array
              items:
                type: object
                required: [name, segments]
                properties:
                  name: {type: string}
                  segments: {type: array, items: {$ref: "#/components/schemas/Segment"}}
        - $ref: "#/components/schemas/Snapshot"
        - $ref: "#/components/schemas/RankingStatus"

    Segment:
      type: object
      required: [range, bytes]
      properties:
        range: {type: string}
        bytes: {$ref: "#/components/schemas/Count", description: An estimate of the uncompressed size in the stores.}

    BackupPlan:
      type: object
      required: [since, snapshot, index_id, schema_version, segments]
      properties:
        since: {$ref: "#/components/schemas/Token"}
        snapshot: {$ref: "#/components/schemas/Token"}
        index_id: {$ref: "#/components/schemas/Timestamp"}
        schema_version: {type: string}
        range: {type: string, description: "The cursor of all rows of a partition, or `end`."}
        segments: {type: array, items: {$ref: "#/components/schemas/Segment"}}

    LoadCursor:
      type: object
      description: The rest of one range of an initial load. Send it back unchanged.
      required: [range_index, range_count, batch_count]
      properties:
        range_index: {type: integer}
        range_count: {type: integer}
        batch_count: {type: integer}
        start: {type: string}
        end: {type: string}
        checkpoint: {type: string}

    LoadStatus:
      type: object
      required: [stage]
      properties:
        stage: {type: string, enum: [input, views, waiting, complete]}
        input_id: {type: string, description: The ID with which the partition has ended its input.}
        awaited_partitions: {type: array, items: {type: string}}
        cursors: {type: array, items: {$ref: "#/components/schemas/LoadCursor"}}
        range_count: {$ref: "#/components/schemas/Count"}
        attempt: {$ref: "#/components/schemas/ImportAttempt"}
        commit_timestamp: {type: string, description: A token that covers all pages of a complete load.}

    ImportAttempt:
      type: object
      description: Identifies a restore or an initial load that has begun, and covers what the response shows of it.
      required: [timestamp, checkpoint]
      properties:
        timestamp: {$ref: "#/components/schemas/Timestamp"}
        checkpoint: {$ref: "#/components/schemas/Token"}

    DerivationResponse:
      type: object
      required: [page_count]
      properties:
        page_count: {$ref: "#/components/schemas/Count"}
        next_cursor: {$ref: "#/components/schemas/LoadCursor"}

    PresplitStatus:
      type: object
      required: [store_count, in_progress]
      properties:
        store_count: {type: integer, description: "The number of live stores, or 0 if a sample would have no effect."}
        in_progress: {type: boolean}

    RestoreProgress:
      type: object
      required: [receipts, store_count]
      properties:
        receipts: {type: object, additionalProperties: {type: string}}
        attempt: {$ref: "#/components/schemas/ImportAttempt"}
        refusal: {type: string, description: "Present if there are no receipts, and `/v1/restore/begin` would refuse this cluster."}
        store_count: {$ref: "#/components/schemas/Count"}

    RowCounts:
      type: object
      required: [pages, inlinks, inlink_counts, clusters, domains]
      properties:
        pages: {$ref: "#/components/schemas/Count"}
        inlinks: {$ref: "#/components/schemas/Count"}
        inlink_counts: {$ref: "#/components/schemas/Count"}
        clusters: {$ref: "#/components/schemas/Count"}
        domains: {$ref: "#/components/schemas/Count"}

    VerifyStepResponse:
      type: object
      required: [pass, fraction, row_counts]
      properties:
        checkpoint: {type: string, description: Present unless `result` is.}
        pass: {type: integer, description: "1, or greater while differences are being located."}
        fraction: {type: number, description: An estimate of how much of the pass is complete.}
        row_counts: {$ref: "#/components/schemas/RowCounts"}
        result: {$ref: "#/components/schemas/VerifyResponse"}

    VerifyResponse:
      allOf:
        - type: object
          required: [ok, processed, row_counts, pending_pages, differences, differences_truncated]
          properties:
            ok: {type: boolean, description: No row and no replica differs.}
            processed: {$ref: "#/components/schemas/Timestamp", description: Every source version committed at or below it must be indexed.}
            row_counts: {$ref: "#/components/schemas/RowCounts"}
            pending_pages: {$ref: "#/components/schemas/Count", description: "Pages above the watermark and not yet indexed, which is no error."}
            differences: {type: array, items: {$ref: "#/components/schemas/Difference"}}
            differences_truncated: {type: boolean}
            repaired_count: {$ref: "#/components/schemas/Count", description: The corrections that a repair made.}
            repaired: {type: array, items: {$ref: "#/components/schemas/Difference"}, description: The first 100 of them.}
            replica_mismatches:
              type: array
              items:
                type: object
                required: [shard_id, checksums]
                properties:
                  shard_id: {$ref: "#/components/schemas/Count"}
                  checksums: {type: object, additionalProperties: {type: string}, description: "By store name, or by ID where two share a name."}
        - $ref: "#/components/schemas/Snapshot"
    CoordinatorStatus:
      type: object
      required: [id, address, state, usage]
      properties:
        id: {type: string}
        address: {type: string}
        state: {type: string, enum: [leader, follower, learner, down]}
        stall_cause: {type: string, description: "The overdue log write or apply, or the lag. Absent unless the coordinator is stalled."}
        disk_warning: {type: string, description: Absent unless the coordinator's disk is full.}
        usage: {$ref: "#/components/schemas/ProcessUsage"}
    StoreStatus:
      type: object
      required: [id, name, address, failure_domain, state, replica_count, leader_count, uptime_ms, usage]
      properties:
        id: {type: string}
        name: {type: string}
        address: {type: string}
        failure_domain: {type: string}
        state: {type: string, enum: [live, suspect, dead, draining, drained, lost, unknown]}
        replica_count: {$ref: "#/components/schemas/Count"}
        leader_count: {$ref: "#/components/schemas/Count"}
        stall_cause: {type: string, description: Why the store runs but has replicas that cannot commit. Absent unless it is stalled.}
        slow_cause: {type: string, description: Why the store gives up its leaders. Absent unless it is much slower than the others.}
        cpu:
          type: object
          description: Absent unless the store runs. The last three fields are not updated while shards move.
          required: [used_cores, available_cores, capacity, load, planned_load]
          properties:
            used_cores: {type: number, description: The mean over about a second.}
            available_cores: {type: number, description: "The used cores, and the idle ones that it could use too."}
            capacity: {type: number, description: The load that it can bear relative to the mean store.}
            load: {type: number, description: The rows per second of its shards. A follower's count for a quarter.}
            planned_load: {type: number, description: The load in a perfect balance.}
        disk:
          type: object
          description: Absent until the coordinators' leader has heard from the store.
          required: [level, available_bytes, reserve_bytes, data_bytes, log_bytes, run_files, garbage_bytes, max_runs]
          properties:
            level: {type: string, enum: [ok, low, full]}
            available_bytes: {$ref: "#/components/schemas/Count"}
            reserve_bytes: {$ref: "#/components/schemas/Count", description: The available space below which the store is full.}
            data_bytes: {$ref: "#/components/schemas/Count", description: The size of the run files and their catalog.}
            log_bytes: {$ref: "#/components/schemas/Count", description: The size of the Raft log.}
            run_files: {$ref: "#/components/schemas/Count"}
            garbage_bytes: {$ref: "#/components/schemas/Count", description: The estimated part of the data that garbage collection would free.}
            max_runs: {$ref: "#/components/schemas/Count", description: The most sorted runs that a read may have to search.}
            shortage: {type: string, description: "Why the disk is full whatever its available bytes, such as a lack of inodes. Otherwise absent."}
        events: {$ref: "#/components/schemas/CountByName", description: "Commits, conflicts, splits and so on since the store started. Absent until the coordinator's leader has heard from the store."}
        uptime_ms: {$ref: "#/components/schemas/Count", description: "The store's age at its last heartbeat, which had `events`."}
        usage: {$ref: "#/components/schemas/ProcessUsage"}
    LinkFault:
      type: object
      description: A running node that a process does not reach directly.
      required: [from, to, state]
      properties:
        from: {type: string, description: The name of the process.}
        to: {type: string, description: The name of a store or the address of a coordinator.}
        state: {type: string, enum: [rerouted, delayed, unreachable]}
        through: {type: string, description: The node that forwards the connections of a rerouted link.}
    WorkerStatus:
      type: object
      description: A worker's part in one observer.
      required: [name, observer, store_count, load, repeated_rows, usage]
      properties:
        name: {type: string}
        observer: {type: string}
        store_count: {$ref: "#/components/schemas/Count", description: The stores from which it claims rows. Zero if it stands by.}
        load: {type: number, description: 1 if the rows of those stores fill its batches.}
        repeated_rows: {$ref: "#/components/schemas/Count", description: The rows that it has run again after a failed transaction.}
        usage: {$ref: "#/components/schemas/ProcessUsage"}
    ProcessUsage:
      type: object
      description: The totals of a process since it started, as it last reported them.
      required: [process_id, cpu_us, disk_bytes_written, file_reads, disk_bytes_read, sent_messages, sent_bytes, peak_resident_bytes, resident_bytes]
      properties:
        process_id: {type: string, description: "Random, and different after each restart. All zeros until the process has reported."}
        cpu_us: {$ref: "#/components/schemas/Count"}
        disk_bytes_written: {$ref: "#/components/schemas/Count"}
        file_reads: {$ref: "#/components/schemas/Count", description: "Positioned reads, those from the page cache included."}
        disk_bytes_read: {$ref: "#/components/schemas/Count", description: What the kernel has read from storage for the process.}
        sent_messages: {$ref: "#/components/schemas/Count", description: gRPC messages to other nodes.}
        sent_bytes: {$ref: "#/components/schemas/Count"}
        peak_resident_bytes: {$ref: "#/components/schemas/Count"}
        resident_bytes: {$ref: "#/components/schemas/Count", description: The present value. Zero except on Linux.}
    ShardStatus:
      type: object
      required: [id, start, end, leader, replicas, size_bytes, rows_per_second, available, lock_count, stable_timestamp]
      properties:
        id: {$ref: "#/components/schemas/Count"}
        start: {type: string, description: "The first row key, `table:row`, with unprintable bytes escaped."}
        end: {type: string}
        leader: {type: string, description: A store's name. Empty if unknown.}
        replicas: {type: array, items: {type: string}}
        learners: {type: array, items: {type: string}}
        size_bytes: {$ref: "#/components/schemas/Count", description: Before compression.}
        rows_per_second: {type: number}
        under_replicated: {type: boolean, description: Present if fewer voters run than the coordinators' `--replicas`.}
        available: {type: boolean, description: False if no leader answered in 2 s. `lock_count` and `stable_timestamp` are then 0.}
        lock_count: {$ref: "#/components/schemas/Count"}
        stable_timestamp: {$ref: "#/components/schemas/Timestamp"}
    IndexStatus:
      allOf: [{$ref: "#/components/schemas/RankingStatus"}]
      type: object
      required: [processed, lag_ms, backlog, blocked_count, quarantined_count, blocked_rows]
      properties:
        processed: {$ref: "#/components/schemas/Timestamp", description: "The watermark: the views reflect every change at or below it."}
        lag_ms: {type: integer, format: int64, description: How far `processed` is behind the oracle.}
        lag_is_lower_bound: {type: boolean, description: "Present while the timestamps are ahead of the clock, as after a reboot of all coordinators. They then measure no time."}
        backlog: {$ref: "#/components/schemas/Count", description: "Pages that wait to be indexed, apart from quarantined ones."}
        blocked_count: {$ref: "#/components/schemas/Count", description: Pages whose last run failed. Only the quarantined ones are not part of `backlog`.}
        quarantined_count: {$ref: "#/components/schemas/Count", description: Those of them that are quarantined.}
        blocked_rows: {type: array, items: {$ref: "#/components/schemas/BlockedRow"}, description: The oldest 20 of each shard.}
    ScanResponse:
      type: object
      required: [entries]
      properties:
        snapshot: {$ref: "#/components/schemas/Token", description: Absent for locks and notifications.}
        index_id: {$ref: "#/components/schemas/Timestamp", description: Present with `snapshot`.}
        entries:
          type: array
          items:
            type: object
            required: [row, column]
            properties:
              row: {type: string}
              column: {type: string}
              timestamp: {$ref: "#/components/schemas/Timestamp", description: "The commit of a cell, the start of a lock's transaction, or that of a notification."}
              value: {type: string, description: Of a cell.}
              sums: {type: array, items: {type: integer, format: int64}, description: Of a counter.}
              operation: {type: string, enum: [set, delete, copy, add, notify, read], description: Of a lock.}
              primary: {type: string, description: "The row that decides a lock, as `table:row`."}
              observer: {type: string, description: Of a notification.}
              state: {type: string, enum: [ready, claimed, spilled, blocked, quarantined], description: Of a notification.}
              cause: {type: string, description: Why a row is blocked or quarantined.}
        next_cursor: {type: string, description: Absent on the last page.}
    ObserversResponse:
      type: object
      required: [observers]
      properties:
        observers:
          type: array
          items: {$ref: "#/components/schemas/ObserverStatus"}
    ObserverStatus:
      type: object
      required: [name, table, column, processed, backfilling, backlog, blocked_count, quarantined_count]
      properties:
        name: {type: string}
        table: {type: string}
        column: {type: string}
        processed: {$ref: "#/components/schemas/Timestamp", description: The watermark of the observed column. It is 0 during a backfill.}
        backfilling: {type: boolean}
        backlog: {$ref: "#/components/schemas/Count"}
        blocked_count: {$ref: "#/components/schemas/Count"}
        quarantined_count: {$ref: "#/components/schemas/Count"}
        blocked_cause: {type: string, description: "The error of one blocked row, preferably a quarantined one."}
        error: {type: string, description: Why the progress could not be read.}
        worker_count: {$ref: "#/components/schemas/Count", description: Only in the status and the overview.}
    ShardState:
      type: string
      enum: [unavailable, degraded, moving, healthy]
      description: No leader answered; a voter is on a store that is not heard from; a learner is catching up; or none of these.
    ShardsResponse:
      type: object
      required: [match_count, shards]
      properties:
        match_count: {$ref: "#/components/schemas/Count", description: The matching shards in all pages.}
        shards:
          type: array
          items:
            allOf:
              - $ref: "#/components/schemas/ShardStatus"
              - {type: object, required: [state], properties: {state: {$ref: "#/components/schemas/ShardState"}}}
    Sample:
      type: object
      required: [time_ms]
      properties:
        time_ms: {$ref: "#/components/schemas/Count", description: Unix milliseconds by the gateway's clock.}
        per_second:
          type: object
          description: Summed over all stores. Absent if no sample precedes this one closely enough.
          required: [ingested, indexed, commits, conflicts]
          properties:
            ingested: {type: number, minimum: 0, description: "Page changes written, through any gateway. Replays write nothing."}
            indexed: {type: number, minimum: 0, description: Page changes that workers have finished.}
            commits: {type: number, minimum: 0, description: Transactions.}
            conflicts: {type: number, minimum: 0, description: Prewrites refused for a conflict.}
        lag_ms: {$ref: "#/components/schemas/Count", description: "Absent, like `backlog`, if the watermark could not be read."}
        backlog: {$ref: "#/components/schemas/Count"}
    OverviewResponse:
      type: object
      required: [interval_ms, refresh_after_ms, samples, coordinators, workers, stores, shards, leader_is_new, safe_point, index]
      properties:
        interval_ms: {$ref: "#/components/schemas/Count", description: "The least time between samples: 1 s, or 1 s per 4,000 shards."}
        refresh_after_ms: {$ref: "#/components/schemas/Count", description: The time until a request takes the next sample.}
        samples: {type: array, items: {$ref: "#/components/schemas/Sample"}, description: In time order.}
        workers: {type: array, items: {$ref: "#/components/schemas/WorkerStatus"}, description: Those of the link index.}
        coordinators: {type: array, items: {$ref: "#/components/schemas/CoordinatorStatus"}}
        stores:
          type: array
          items:
            allOf:
              - $ref: "#/components/schemas/StoreStatus"
              - type: object
                required: [size_bytes, rows_per_second]
                properties:
                  size_bytes: {$ref: "#/components/schemas/Count", description: Of the shards in which it votes.}
                  rows_per_second: {type: number, description: Of the shards that it leads.}
        shards:
          type: object
          required: [count, count_by_state, size_bytes, lock_count]
          properties:
            count: {$ref: "#/components/schemas/Count"}
            count_by_state: {$ref: "#/components/schemas/CountByName"}
            size_bytes: {$ref: "#/components/schemas/Count", description: Of one copy.}
            lock_count: {$ref: "#/components/schemas/Count"}
        leader_is_new: {type: boolean, description: The coordinators' leader may not have heard from every store and worker yet.}
        link_faults: {type: array, items: {$ref: "#/components/schemas/LinkFault"}}
        safe_point: {$ref: "#/components/schemas/Timestamp"}
        index:
          description: As in StatusResponse, with at most 1,000 blocked rows, the quarantined ones first.
          oneOf: [{$ref: "#/components/schemas/IndexStatus"}, {type: "null"}]
        observers: {type: array, items: {$ref: "#/components/schemas/ObserverStatus"}, description: "Those that programs have registered, and `ranking` while it has blocked rows."}
        index_error: {type: string}
        jobs: {type: array, items: {$ref: "#/components/schemas/JobProgress"}, description: Absent if there are none.}
    SegmentClaim:
      type: object
      properties:
        segment: {$ref: "#/components/schemas/Segment"}
    JobProgress:
      type: object
      required: [name, phase, fraction, count, rate, unit]
      properties:
        name: {type: string}
        phase: {type: string}
        fraction: {type: number, description: "An estimate of the finished part of the phase, from 0 to 1."}
        count: {type: integer, format: int64, description: "The work that the phase has done, in `unit`."}
        rate: {type: number, description: "The same for one second, over the last minute."}
        unit: {type: string, description: Empty in a phase that is not measured.}
        remaining_ms: {type: integer, format: int64, description: An estimate for the phase. Absent while unknown.}
    JobsResponse:
      type: object
      required: [jobs]
      properties:
        jobs: {type: array, items: {$ref: "#/components/schemas/JobProgress"}}
    StatusResponse:
      type: object
      required: [cluster, index, ingest, usage]
      properties:
        cluster:
          type: object
          required: [coordinators, coordinator_tolerance, stores, shards, workers, link_faults, leader_is_new, safe_point, events]
          properties:
            coordinator_tolerance:
              type: object
              description: The simultaneous faults that the coordinators survive.
              required: [voters, down, rollbacks]
              properties:
                voters: {type: integer}
                down: {type: integer, description: Members that are down.}
                rollbacks: {type: integer, description: Further members that resume from a snapshot of their memory.}
            coordinators: {type: array, items: {$ref: "#/components/schemas/CoordinatorStatus"}}
            stores: {type: array, items: {$ref: "#/components/schemas/StoreStatus"}}
            shards: {type: array, items: {$ref: "#/components/schemas/ShardStatus"}}
            workers: {type: array, items: {$ref: "#/components/schemas/WorkerStatus"}}
            leader_is_new: {type: boolean, description: The coordinators' leader may not have heard from every store and worker yet.}
            link_faults: {type: array, items: {$ref: "#/components/schemas/LinkFault"}}
            safe_point: {$ref: "#/components/schemas/Timestamp", description: The oldest timestamp that can still be read.}
            feeds: {type: array, items: {$ref: "#/components/schemas/Feed"}, description: The named feeds. Absent if there are none.}
            maintenance_windows: {type: array, items: {$ref: "#/components/schemas/MaintenanceWindow"}, description: Absent if there are none.}
            pins:
              type: array
              description: The ten oldest pinned snapshots that hold the safe point back. Absent if there are none.
              items:
                type: object
                required: [snapshot, holder]
                properties:
                  snapshot: {$ref: "#/components/schemas/Timestamp"}
                  holder: {type: string}
            events: {$ref: "#/components/schemas/CountByName", description: The sum of the stores' events.}
        index:
          description: Null, with `index_error`, if a shard of the pages does not answer in 2 s.
          oneOf: [{$ref: "#/components/schemas/IndexStatus"}, {type: "null"}]
        observers: {type: array, items: {$ref: "#/components/schemas/ObserverStatus"}, description: "Those that programs have registered, and `ranking` while it has blocked rows."}
        observers_error: {type: string, description: Why `observers` could not be read.}
        index_error: {type: string}
        jobs: {type: array, items: {$ref: "#/components/schemas/JobProgress"}, description: Absent if there are none.}
        recovery_waits:
          type: array
          description: The restarted nodes that wait for one that does not answer. If the status cannot be read, the error's message has their descriptions.
          items:
            type: object
            required: [waiting_node, missing_node, replica_count, description]
            properties:
              waiting_node: {type: string}
              missing_node: {type: string, description: "A store's name, or the addresses at which a coordinator may be."}
              replica_count: {$ref: "#/components/schemas/Count"}
              description: {type: string, description: One line with the command that ends the wait.}
        usage: {$ref: "#/components/schemas/ProcessUsage", description: That of this gateway.}
        ingest:
          type: object
          description: The counters of this gateway since it started.
          required: [committed, unchanged, skipped, rejected, dropped_links, transactions, refused_requests, queued_bytes]
          properties:
            committed: {$ref: "#/components/schemas/Count"}
            unchanged: {$ref: "#/components/schemas/Count"}
            skipped: {$ref: "#/components/schemas/Count"}
            rejected: {$ref: "#/components/schemas/Count"}
            dropped_links: {$ref: "#/components/schemas/Count"}
            transactions: {$ref: "#/components/schemas/Count"}
            refused_requests: {$ref: "#/components/schemas/Count", description: Requests answered with 429.}
            queued_bytes: {$ref: "#/components/schemas/Count", description: The current size of the changes accepted and not committed.}
