#!/usr/bin/env bash
# Builds dist/cutwater-VERSION-linux-ARCH.tar.gz for each argument, a GOARCH, and
# dist/SHA256SUMS. The same commit and Go version give the same bytes. Needs GNU tar.
set -euo pipefail
cd "$(dirname "${BASH_SOURCE[0]}")/.."
go=${GO:-go}
commit_time=$(git log -1 --format=%ct)
version=$(sed -n 's/^const Release = "\(.*\)"$/\1/p' internal/network/rpc/build.go)
export CGO_ENABLED=0 GOOS=linux
# The manual and every file to which it links. test/install/run.sh checks the links.
document_paths=(LICENSE README.md CHANGELOG.md CONTRIBUTING.md docs images journal deploy examples python bench proto/cutwater
	internal/README.md internal/gateway/openapi.yaml crawl/urlnorm/testdata/golden.txt test/format/testdata)

rm -rf dist
for architecture in "$@"; do
	export GOARCH=$architecture
	staging_directory=dist/staging
	mkdir -p "$staging_directory"
	"$go" build -trimpath -buildvcs=true -ldflags=-w -o "$staging_directory/cutwater" ./cmd/cutwater

	git ls-files -z "${document_paths[@]}" | xargs -0 cp --parents -t "$staging_directory"
	install -D -m 644 "$("$go" env GOROOT)/LICENSE" "$staging_directory/licenses/go/LICENSE"
	"$go" list -deps -f '{{with .Module}}{{if not .Main}}{{.Path}} {{.Dir}}{{end}}{{end}}' ./cmd/cutwater | sort -u |
		while read -r module_path module_directory; do
			find "$module_directory" -maxdepth 1 -type f \( -iname 'licen[cs]e*' -o -iname 'notice*' -o -iname 'copying*' \) \
				-exec install -D -m 644 -t "$staging_directory/licenses/$module_path" {} +
		done

	name=cutwater-$version-linux-$architecture
	mv "$staging_directory" "dist/$name"
	tar -C dist -c --remove-files --sort=name --mtime="@$commit_time" --owner=0 --group=0 --numeric-owner --mode=u=rwX,go=rX "$name" |
		gzip -n >"dist/$name.tar.gz"
done
cd dist
sha256sum -- *.tar.gz | tee SHA256SUMS
