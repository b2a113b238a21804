# `since_time` omitted changes after a clock step of most nodes

**Who found it:** a model testing the views and feeds.

**How it showed:** the clocks of the coordinators and stores stepped back by 10 s together. A feed lacked a page that was sent 1 s after `since_time`, in 3 of 3 runs.

**Cause:** the attempted fix compared only the nodes' wall clocks with each other.

**Status:** part of [the limit of `since_time`](bug-record-since-time-omits-later-commits.md).
