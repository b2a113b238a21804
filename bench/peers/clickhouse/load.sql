-- Applies the JSON Lines file $$batch_path.

INSERT INTO batch
WITH arrayMap(target -> cityHash64(target), links.url) AS target_hashes,
     mark_absent(target_hashes, [cityHash64(url)]) AS is_first_copy,
     arrayMap(rel -> toUInt8(has(rel, 'nofollow') + 2 * has(rel, 'ugc') + 4 * has(rel, 'sponsored')), links.rel) AS flags
SELECT url, parseDateTime64BestEffort(fetched_at, 6, 'UTC'), NOT deleted, unhex(content_hash),
       select_marked(links.url, is_first_copy), select_marked(links.anchor, is_first_copy), select_marked(flags, is_first_copy)
FROM file('$batch_path', JSONEachRow,
          'url String, fetched_at String, content_hash String, deleted Bool,
           links Array(Tuple(url String, anchor String, rel Array(String)))');

-- A removal precedes the addition of the same link, as CollapsingMergeTree requires.
INSERT INTO page_diffs
WITH hash_links(new.targets, new.anchors, new.flags) AS new_hashes,
     hash_links(old.targets, old.anchors, old.flags) AS old_hashes,
     mark_absent(old_hashes, new_hashes) AS is_removed,
     mark_absent(new_hashes, old_hashes) AS is_added
SELECT new.*, old.is_live, old.content_hash, get_domain(new.url),
       select_marked(old.targets, is_removed) || select_marked(new.targets, is_added),
       select_marked(old.anchors, is_removed) || select_marked(new.anchors, is_added),
       select_marked(old.flags, is_removed) || select_marked(new.flags, is_added),
       arrayWithConstant(arraySum(is_removed), toInt8(-1)) || arrayWithConstant(arraySum(is_added), toInt8(1))
FROM (
    SELECT * FROM batch WHERE (url, fetched_at) IN (SELECT url, max(fetched_at) FROM batch GROUP BY url) LIMIT 1 BY url
) AS new
LEFT ANY JOIN (
    SELECT * FROM pages
    PREWHERE (url, fetched_at) IN (SELECT url, max(fetched_at) FROM pages WHERE url IN (SELECT url FROM batch) GROUP BY url)
) AS old ON new.url = old.url
WHERE new.fetched_at > old.fetched_at
SETTINGS query_plan_join_swap_table = 'false';

TRUNCATE TABLE batch;
