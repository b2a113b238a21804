#!/usr/bin/env bash
# Usage: tools/race.sh PACKAGE...
# Runs the tests of the packages with the race detector, each test in a process of its own.
#
# Each process has one processor. With more, the detector itself can crash in tests that use
# testing/synctest (https://github.com/golang/go/issues/78156). It finds races from the order
# of synchronization, so it does not need parallel execution.
set -euo pipefail
GO=${GO:-go}
binary_directory=$(mktemp -d)
trap 'rm -rf "$binary_directory"' EXIT

# list_tests DIRECTORY builds the package's test binary, and writes the arguments of run_test beside it.
# The binary is named after the whole path, since two packages can have one name.
list_tests() {
	local binary=$binary_directory/${1//\//_}.test name
	CGO_ENABLED=1 "$GO" test -race -vet=off -c -o "$binary" "$1"
	(cd "$1" && "$binary" -test.list '^Test') | while read -r name; do
		printf '%s\0' "$1" "$binary" "$name"
	done >"$binary.list"
}

# run_test DIRECTORY BINARY NAME prints the output only if the test fails.
run_test() {
	local output
	output=$(cd "$1" && GOMAXPROCS=1 "$2" -test.timeout 15m -test.run "^$3\$" 2>&1) || {
		printf 'FAIL %s in %s\n%s\n' "$3" "$1" "$output"
		return 1
	}
}
export -f list_tests run_test
export GO binary_directory

job_count=${JOB_COUNT:-$(nproc)}
# One command compiles all packages, since concurrent ones would each compile the common dependencies.
CGO_ENABLED=1 "$GO" list -race -export -deps -test "$@" >/dev/null
"$GO" list -f '{{if or .TestGoFiles .XTestGoFiles}}{{.Dir}}{{end}}' "$@" >"$binary_directory/directories"
# shellcheck disable=SC2016 # The inner shell expands the argument.
xargs -d '\n' -n 1 -P "$job_count" bash -euo pipefail -c 'list_tests "$1"' list_tests <"$binary_directory/directories"
# Tests start in the order of the arguments, so the slowest packages should come first.
while read -r directory; do
	cat "$binary_directory/${directory//\//_}.test.list"
done <"$binary_directory/directories" >"$binary_directory/tests"
# shellcheck disable=SC2016 # The inner shell expands the arguments.
xargs -0 -n 3 -P "$job_count" bash -c 'run_test "$@"' run_test <"$binary_directory/tests"
echo "$(($(tr -cd '\0' <"$binary_directory/tests" | wc -c) / 3)) tests passed with the race detector"
