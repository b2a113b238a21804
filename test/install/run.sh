#!/usr/bin/env bash
# Installs HEAD from a release archive and with "go install" from a Git URL, and runs
# both binaries once the clone is gone. It uses no network beyond "go mod download".
set -euo pipefail
repository=$(cd "$(dirname "${BASH_SOURCE[0]}")/../.." && pwd)
module_path=github.com/cutwater/cutwater
release=$(awk '/^## v/ {print $2; exit}' "$repository/CHANGELOG.md")
architecture=$(go env GOARCH)
temporary_directory=$(mktemp -d)
trap 'rm -rf "$temporary_directory"' EXIT
cd "$temporary_directory"

require_match() {
	[[ $1 =~ $2 ]] || { echo "expected a match of '$2', got '$1'" >&2 && exit 1; }
}

# The new history has no tag, on which the version must not depend.
git init --quiet clone
git -C "$repository" archive HEAD | tar -x -C clone
git -C clone add --all
git -C clone -c user.name=check -c user.email=check@example.invalid commit --quiet --no-gpg-sign --message "Copy HEAD"
commit=$(git -C clone rev-parse HEAD)
(cd clone && go mod download)
module_proxy=file://$(go env GOMODCACHE)/cache/download

# The module cache is a new one, so that the temporary commit does not stay in the user's.
install_from_git() {
	GOBIN=$PWD/installed GOMODCACHE=$PWD/modules GOPROXY=$module_proxy GONOPROXY=$module_path GOSUMDB=off CGO_ENABLED=0 \
		GIT_CONFIG_COUNT=1 GIT_CONFIG_KEY_0="url.file://$PWD/clone.insteadOf" GIT_CONFIG_VALUE_0=https://$module_path \
		go install -modcacherw -trimpath "$module_path/cmd/cutwater@$1"
}
install_from_git "$commit"

make -C clone --no-print-directory dist DIST_ARCHITECTURES="$architecture"
(cd clone/dist && sha256sum --check SHA256SUMS)
mkdir extracted
tar -xzf "clone/dist/cutwater-$release-linux-$architecture.tar.gz" -C extracted --strip-components=1
go test -C clone -count=1 ./test/docs -run TestRelativeLinksResolve -root "$PWD/extracted"
rm -rf clone modules
require_match "$(LC_ALL=C ldd extracted/cutwater 2>&1 || true)" "not a dynamic executable"
require_match "$(extracted/cutwater version --json)" "\"commit\":\"$commit\""
ls extracted/{LICENSE,CHANGELOG.md,deploy/systemd/cutwater-store.service,licenses/google.golang.org/grpc/LICENSE} >/dev/null

for binary in installed/cutwater extracted/cutwater; do
	require_match "$($binary version)" "^cutwater $release go"
	require_match "$($binary demo --duration 6s --json)" '"verified":true'
done

# complete_line prints what Bash offers for the last of its arguments.
complete_line() (
	set +eu
	PATH=$PWD/extracted:$PATH
	source /usr/share/bash-completion/bash_completion
	source <(cutwater completion bash)
	COMP_WORDS=("$@") COMP_CWORD=$(($# - 1)) COMP_LINE="$*" COMP_POINT=${#COMP_LINE}
	__start_cutwater 2>/dev/null
	echo "${COMPREPLY[*]}"
)
require_match "$(complete_line cutwater inl)" '^inlinks$'
require_match "$(complete_line cutwater store --failure)" '^--failure-domain$'
require_match "$(complete_line cutwater export --format par)" '^parquet$'
echo "Both installations work."
