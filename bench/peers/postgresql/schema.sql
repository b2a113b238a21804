-- Every id is a 128-bit hash that the loader computes. The id of a URL starts with
-- a hash of its domain, so the links of one page touch few index pages.

CREATE TABLE pages (
    id uuid PRIMARY KEY,
    fetched_at_ns bigint NOT NULL,
    kind smallint NOT NULL,
    url text NOT NULL,
    redirect_to text NOT NULL,
    content_hash text NOT NULL,
    links bytea COMPRESSION lz4
) WITH (fillfactor = 90);

-- The first entry of a content_hash is the canonical URL of its cluster.
CREATE INDEX cluster_members ON pages (content_hash, octet_length(url), url) WHERE content_hash <> '';

CREATE TABLE inlinks (
    target_id uuid,
    source_id uuid,
    rel smallint NOT NULL,
    anchor text NOT NULL,
    PRIMARY KEY (target_id, source_id)
);

-- The free space keeps counter updates heap-only. Rows of zeros stay, and readers skip them.
CREATE TABLE inlink_counts (id uuid PRIMARY KEY, count bigint, name text) WITH (fillfactor = 80);
CREATE TABLE cluster_sizes (id uuid PRIMARY KEY, size bigint, name text) WITH (fillfactor = 90);
CREATE TABLE domains (
    id uuid PRIMARY KEY, pages bigint, outlinks bigint, inlinks bigint, external_inlinks bigint, name text
) WITH (fillfactor = 50);

-- Delta mode only: one row holds the deltas of one transaction for one rollup partition.
CREATE TABLE inlink_counts_deltas (
    partition int, id uuid[] STORAGE EXTERNAL, name text[] STORAGE EXTERNAL, count int[] STORAGE EXTERNAL
);
CREATE TABLE cluster_sizes_deltas (
    partition int, id uuid[] STORAGE EXTERNAL, name text[] STORAGE EXTERNAL, size int[] STORAGE EXTERNAL
);
CREATE TABLE domains_deltas (
    partition int, id uuid[] STORAGE EXTERNAL, name text[] STORAGE EXTERNAL,
    pages int[], outlinks int[], inlinks int[], external_inlinks int[]
);
