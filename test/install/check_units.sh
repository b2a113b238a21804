#!/usr/bin/env bash
# Checks the systemd units against systemd, and their flags against bin/cutwater.
set -euo pipefail
repository=$(cd "$(dirname "${BASH_SOURCE[0]}")/../.." && pwd)
unit_directory=$(mktemp -d)
trap 'rm -rf "$unit_directory"' EXIT
cp -R "$repository"/deploy/systemd/. "$unit_directory"
cd "$unit_directory"
sed -i "s|/usr/local/bin/cutwater|$repository/bin/cutwater|" ./*.service
source ./cutwater.env

for unit in "$PWD"/*.service; do
	# A misspelt setting is only a warning.
	warnings=$(systemd-analyze verify "$unit" 2>&1 | grep cutwater || true)
	[[ -z $warnings ]] || { echo "$warnings" >&2 && exit 1; }
	# The exposure runs from 0 to 100. A unit without common.conf has about 90.
	systemd-analyze security --offline=true --threshold=20 "$unit" | tail -n 1
	# With --help, the command only parses its flags.
	eval "$(sed -n '/^ExecStart=/,/[^\\]$/p' "$unit" | sed 's/^ExecStart=//') --help" >/dev/null
done
