#!/usr/bin/env bash
# Installs and builds what run.py needs, under build/ and java/*/target/.
# Usage: setup.sh [postgresql] [clickhouse] [flink] [fluo]   (default: all)
# POSTGRESQL_BIN and JAVA8_HOME name existing installations; otherwise micromamba installs them.
set -euo pipefail
cd "$(dirname "${BASH_SOURCE[0]}")"
peers=("$@")
((${#peers[@]} > 0)) || peers=(postgresql clickhouse flink fluo)

install_package() {
	[[ -d "build/$1/bin" ]] || micromamba create --yes --quiet --prefix "$PWD/build/$1" --channel conda-forge "$2"
}

export CGO_ENABLED=0
mkdir -p build/bin
go build -C ../.. -buildvcs=false -trimpath -o "$PWD/build/bin/" ./cmd/cutwater
# -mod=mod follows upgrades in the go.mod of the product.
go build -mod=mod -buildvcs=false -trimpath -o build/bin/ ./...
build/bin/suffixlist >build/public_suffix_list.dat

for peer in "${peers[@]}"; do
	case $peer in
	postgresql) [[ -n "${POSTGRESQL_BIN:-}" ]] || install_package postgresql postgresql=18 ;;
	clickhouse)
		python3 -m venv build/clickhouse
		build/clickhouse/bin/pip install --quiet --disable-pip-version-check --no-deps -r clickhouse/requirements.txt
		;;
	flink | fluo)
		mvn --batch-mode --quiet --file java/pom.xml --projects "$peer" --also-make package
		[[ $peer == flink || -n "${JAVA8_HOME:-}" ]] || install_package java8 openjdk=8
		;;
	*)
		echo "unknown peer $peer: expected postgresql, clickhouse, flink or fluo" >&2
		exit 2
		;;
	esac
done
