#!/usr/bin/env bash
# Checks the cases in cases.txt with Spin, in parallel.
# Usage: run.sh [PATTERN]   Only the cases whose line matches PATTERN are run.
set -euo pipefail

model_directory=$(cd "$(dirname "${BASH_SOURCE[0]}")" && pwd)

# check_case EXPECTED MODEL [FLAG...] prints one result line. If the result is
# not the expected one, it keeps the verifier's directory and fails.
check_case() {
	local expected=$1 model=$2 directory
	shift 2
	local name="$model $*" flags=("$@") compiler_flags=(-O2 -DSFH -DNOCOMP)
	if [[ $expected != holds ]]; then
		flags+=("-DCHECKED=$expected")
		# A mutant fails early, so compiling would take longer than searching.
		compiler_flags=(-O0)
	fi
	directory=$(mktemp -d)
	cp "$model_directory"/*.pml "$directory"
	cd "$directory" || return 1
	# -E: a client may stop anywhere, so every end state is valid.
	# -b: exceeding the depth limit is an error, not a silent truncation.
	{
		spin "${flags[@]}" -a "model_$model.pml" &&
			gcc "${compiler_flags[@]}" -w -DSAFETY -DNOREDUCE -DMEMLIM=3000 -o pan pan.c &&
			./pan -E -b -n -m10000 -w24
	} >output.txt 2>&1

	local result state_count
	if [[ $expected == holds ]]; then
		# A model that blocks at once would have no errors either.
		state_count=$(awk '/states, stored/ { printf "%d", $1 }' output.txt)
		if grep -q 'errors: 0$' output.txt && ! grep -qi 'search not completed' output.txt && ((state_count > 10000)); then
			result="holds in $state_count states"
		fi
	elif grep -qv 'invalid array index' < <(grep 'assertion violated' output.txt); then
		result="violates $expected"
	fi
	if [[ -z ${result:-} ]]; then
		printf 'FAIL  %s: expected %s\n%s\n' "$name" "$expected" "$(cat output.txt)"
		printf 'To replay a counterexample: cd %s && ./pan -r\n' "$directory"
		return 1
	fi
	printf 'ok    %-76s %s\n' "$name" "$result"
	rm -r "$directory"
}

for program in spin gcc; do
	if ! command -v "$program" >/dev/null; then
		echo "run.sh: $program is not installed; on Debian, run: apt-get install spin gcc" >&2
		exit 2
	fi
done

export model_directory
export -f check_case
grep -E '^[A-Za-z]' "$model_directory/cases.txt" | grep -E -- "${1:-.}" |
	xargs -r -L 1 -P "${JOBS:-$(nproc)}" bash -c 'check_case "$@"' check_case
