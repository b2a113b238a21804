#!/usr/bin/env bash
# Profiles every node during the crawl benchmark, and writes the merged profile to
# cmd/cutwater/default.pgo, which the Go compiler uses to optimize the binary.
set -euo pipefail
cd "$(dirname "${BASH_SOURCE[0]}")/.."

work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
cluster_path=$work_directory/cluster/cluster.json

"${GO:-go}" build -trimpath -pgo=off -o "$work_directory/cutwater" ./cmd/cutwater
"$work_directory/cutwater" bench --debug --data-dir "$work_directory/cluster" --rate 10000 --duration 45s --gc-retention 5s &
bench_pid=$!
until [[ -e $cluster_path ]]; do
	kill -0 "$bench_pid"
	sleep 0.2
done
mapfile -t urls < <(grep -oP '"monitor_address": *"\K[^"]+' "$cluster_path" | sed 's|.*|http://&/debug/pprof/profile?seconds=45|')
PPROF_TMPDIR=$work_directory "${GO:-go}" tool pprof -proto -output "$work_directory/merged.pgo" "${urls[@]}"
wait "$bench_pid"
mv "$work_directory/merged.pgo" cmd/cutwater/default.pgo
