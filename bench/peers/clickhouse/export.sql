-- Writes the five export files into $$output_directory.

INSERT INTO FUNCTION file('$output_directory/pages.jsonl', JSONEachRow)
SELECT url, fetched_at, lower(hex(pages.content_hash)) AS content_hash,
       CAST(arrayZip(targets, anchors, arrayMap(flag -> list_rel(flag), flags)),
            'Array(Tuple(url String, anchor String, rel Array(String)))') AS links
FROM pages FINAL WHERE is_live
SETTINGS date_time_output_format = 'iso';

INSERT INTO FUNCTION file('$output_directory/pages.jsonl', JSONEachRow)
SELECT url, fetched_at, true AS deleted FROM pages FINAL WHERE NOT is_live
SETTINGS date_time_output_format = 'iso';

INSERT INTO FUNCTION file('$output_directory/inlinks.jsonl', JSONEachRow)
SELECT target, source, anchor, list_rel(flag) AS rel FROM inlinks FINAL;

INSERT INTO FUNCTION file('$output_directory/inlink_counts.jsonl', JSONEachRow)
SELECT * FROM inlink_counts FINAL WHERE count != 0;

INSERT INTO FUNCTION file('$output_directory/clusters.jsonl', JSONEachRow)
SELECT lower(hex(hash)) AS content_hash, count() AS size, argMin(url, (length(url), url)) AS canonical_url
FROM (SELECT content_hash AS hash, url FROM cluster_members FINAL) GROUP BY hash;

INSERT INTO FUNCTION file('$output_directory/domains.jsonl', JSONEachRow)
SELECT * FROM domains FINAL WHERE (pages, outlinks, inlinks) != (0, 0, 0);
