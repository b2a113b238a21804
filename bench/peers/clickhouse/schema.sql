-- peer.py substitutes $$settings and $$page_settings.

CREATE FUNCTION get_domain AS url -> cutToFirstSignificantSubdomainCustom(url, 'public_suffix_list');

-- For each of items, whether it is a first occurrence that others lacks. This takes linear time, unlike has().
CREATE FUNCTION mark_absent AS (items, others) ->
    arrayMap(occurrence -> occurrence = 1, arraySlice(arrayEnumerateUniq(others || items), length(others) + 1));
CREATE FUNCTION select_marked AS (items, marks) -> arrayFilter((item, is_marked) -> is_marked, items, marks);
CREATE FUNCTION hash_links AS (targets, anchors, flags) ->
    arrayMap((target, anchor, flag) -> cityHash64(target, anchor, flag), targets, anchors, flags);
CREATE FUNCTION list_rel AS flag ->
    arrayFilter((name, bit) -> bitTest(flag, bit), ['nofollow', 'ugc', 'sponsored'], [0, 1, 2]);

CREATE TABLE pages (
    url String, fetched_at DateTime64(6, 'UTC'), is_live Int8, content_hash String,
    targets Array(String), anchors Array(String), flags Array(UInt8)
) ENGINE = ReplacingMergeTree(fetched_at) ORDER BY url SETTINGS $page_settings;

CREATE TABLE inlinks (target String, source String, anchor String, flag UInt8, sign Int8)
ENGINE = CollapsingMergeTree(sign) ORDER BY (target, source) SETTINGS $settings;

CREATE TABLE inlink_counts (target String, count Int64)
ENGINE = SummingMergeTree ORDER BY target SETTINGS $settings;

CREATE TABLE cluster_members (content_hash String, url String, sign Int8)
ENGINE = CollapsingMergeTree(sign) ORDER BY (content_hash, length(url), url) SETTINGS $settings;

CREATE TABLE domains (domain String, pages Int64, outlinks Int64, inlinks Int64, external_inlinks Int64)
ENGINE = SummingMergeTree ORDER BY domain SETTINGS $settings;

-- The parsed changes of one batch.
CREATE TABLE batch AS pages ENGINE = Memory;

-- A new version with its difference from the stored one. An insert here updates all tables.
CREATE TABLE page_diffs (
    url String, fetched_at DateTime64(6, 'UTC'), is_live Int8, content_hash String,
    targets Array(String), anchors Array(String), flags Array(UInt8),
    was_live Int8, old_content_hash String, source_domain String,
    diff Nested(target String, anchor String, flag UInt8, sign Int8)
) ENGINE = Null;

CREATE TABLE link_diffs (target String, source String, anchor String, flag UInt8, sign Int8, source_domain String)
ENGINE = Null;

CREATE MATERIALIZED VIEW write_pages TO pages AS
SELECT url, fetched_at, is_live, content_hash, targets, anchors, flags FROM page_diffs;

CREATE MATERIALIZED VIEW write_cluster_members TO cluster_members AS
SELECT member_hash AS content_hash, url, sign
FROM (SELECT url, [old_content_hash, content_hash] AS hashes FROM page_diffs WHERE content_hash != old_content_hash)
ARRAY JOIN hashes AS member_hash, [-1, 1] AS sign
WHERE member_hash != '';

CREATE MATERIALIZED VIEW write_source_domains TO domains AS
SELECT source_domain AS domain, sum(is_live - was_live) AS pages, sum(arraySum(diff.sign)) AS outlinks
FROM page_diffs GROUP BY domain;

CREATE MATERIALIZED VIEW write_link_diffs TO link_diffs AS
SELECT diff.target AS target, url AS source, diff.anchor AS anchor, diff.flag AS flag, diff.sign AS sign, source_domain
FROM page_diffs ARRAY JOIN diff;

CREATE MATERIALIZED VIEW write_inlinks TO inlinks AS
SELECT target, source, anchor, flag, sign FROM link_diffs;

CREATE MATERIALIZED VIEW write_inlink_counts TO inlink_counts AS
SELECT target, sum(sign) AS count FROM link_diffs GROUP BY target HAVING count != 0;

CREATE MATERIALIZED VIEW write_target_domains TO domains AS
SELECT get_domain(target) AS domain, sum(sign) AS inlinks, sumIf(sign, domain != source_domain) AS external_inlinks
FROM link_diffs GROUP BY domain;
