# JSON Lines from data tools

## Problem

The Parquet export was rejected after conversion to JSON Lines. To find the whole kind, small files and both exports were read and written again with the defaults of DuckDB 2.0.1, pandas 3.1.2, Polars 2.2.0, Spark 4.3.0 and jq. `crawl/jsonl/testdata` has their output.

| Tool | Change | Result before |
|---|---|---|
| DuckDB | The offset `+00` | Every line rejected |
| pandas | `fetched_at` as milliseconds; `true` as `1.0` | Every line rejected |
| Polars, Spark | Link objects as strings, if a list also has strings | Misread as relative URLs |
| Spark | `rel` lists as strings, likewise | Flags lost |
| jq | Indented objects | Every line rejected |
| Any, from Parquet | `"links":[]` in deletions and redirects | Those lines rejected |

## Decisions

A form is accepted if it has one meaning.

- The unit of a Unix time follows from its magnitude, since the ranges of 1990 to 2262 in the four units do not overlap. `20260304` and `20260304100000` are in none. An option for the unit would have had to be passed through every client.
- A time without a zone and a numeric `content_hash` stay rejected: pandas turned `"0123"` into `123.0`.
- A leap second is the last nanosecond of its day. As the first second of the next day, it could beat a later fetch.
- Only an empty list yields to another kind of change, so a line that has links and `deleted` is still a conflict.
