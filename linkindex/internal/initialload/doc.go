// Package initialload fills an empty index without transactions. Its partitions first import every
// version of every page as a candidate. Once all have done so, they scan the candidates, choose each
// page's winner, and import its rows of the views. Any call may be repeated, through any client.
//
// Between those stages, partition 1 seals the input: it cuts the pages into ranges, and the shards
// reject further candidates. The rows of each range are imported in numbered batches, so a repeated
// call redoes only unfinished ranges. At the end, partition 1 opens the shards. The workers then
// apply the queued updates of the ranking views, and other observers get a backfill.
package initialload
