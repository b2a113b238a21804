# "make help" lists the targets. "make build" and "make test" need only Go.

GO ?= go
PYTHON ?= python3
CHROMIUM ?= chromium
PROMETHEUS ?= prometheus
PROMTOOL ?= promtool
NGINX ?= nginx
HAPROXY ?= haproxy
DIST_ARCHITECTURES ?= amd64 arm64
# Extra arguments of go test, such as TEST_FLAGS='-run TestIngest -count=1'.
TEST_FLAGS ?=
PACKAGES ?= ./...
# The example is a module of its own, which ./... does not match.
EXAMPLE := $(if $(filter ./...,$(PACKAGES)),examples/referringdomains)
FUZZ_COUNT ?= 200000
SEED ?= 1
SEEDS ?= 300

# Each tool is installed under bin/tools/NAME@VERSION, so a new version is a new target.
BUF := github.com/bufbuild/buf/cmd/buf@v1.75.0
GOLANGCI_LINT := github.com/golangci/golangci-lint/v2/cmd/golangci-lint@v2.15.0
PROTOC_PLUGINS := \
	google.golang.org/protobuf/cmd/protoc-gen-go@v1.36.12 \
	google.golang.org/grpc/cmd/protoc-gen-go-grpc@v1.6.2 \
	github.com/planetscale/vtprotobuf/cmd/protoc-gen-go-vtproto@v0.6.0

TOOLS := $(BUF) $(GOLANGCI_LINT) $(PROTOC_PLUGINS)
get_tool_directory = bin/tools/$(notdir $(1))
get_tool_binary = $(call get_tool_directory,$(1))/$(firstword $(subst @, ,$(notdir $(1))))
empty :=
space := $(empty) $(empty)
PLUGIN_PATH := $(subst $(space),:,$(foreach tool,$(PROTOC_PLUGINS),$(CURDIR)/$(call get_tool_directory,$(tool))))
GENERATORS := $(foreach tool,$(BUF) $(PROTOC_PLUGINS),$(call get_tool_binary,$(tool)))
LINTER := $(call get_tool_binary,$(GOLANGCI_LINT))
VENV := bin/tools/venv
CLIENTS_VENV := bin/tools/clients-venv
SEARCH_VENV := bin/tools/search-venv
OXLINT := bin/tools/oxlint@1.101.0
MINIO_VERSION := 2025.01.20.14.49.07
MINIO ?= bin/tools/minio@$(MINIO_VERSION)/bin/minio
LINT_VENV := bin/tools/lint-venv
# The commit of v0.5.0. Lines that are unchanged since then may have any length.
LINE_LENGTH_BASE := 4b84d383
# The packages whose goroutines share the most state.
RACE_PACKAGES := ./test/replication/... ./test/protocol ./observer ./combine ./scheduler ./internal/store/admission ./internal/coordinator ./internal/multiraft/... ./internal/network/routing ./internal/store/...
# The packages whose tests start processes, or run long workloads.
SLOW_PACKAGE_PATTERN := /(test/(endtoend|faults|simulation)|internal/(bench|cli|launcher)|crawl/synthetic)$$
# The packages whose tests exceed their real-time limits if other tests saturate the machine.
TIMED_PACKAGE_PATTERN := /(test/faults|internal/bench)$$

export CGO_ENABLED := 0

.PHONY: build dist profile check-deploy check-proxies check-upgrade check-s3 check-kafka check-install check-peers test test-quick test-race check-race check-invariants lint-scripts check-types fuzz check-links check-parquet check-python check-crawlers check-console check-model check-simulation format-fixtures lint lint-line-length format check-format vet generate generate-reference check-generated tools python-environments clean help

build: ## Build bin/cutwater.
	$(GO) build -o bin/cutwater ./cmd/cutwater

dist: ## Build static release archives and their checksums in dist/.
	GO="$(GO)" tools/dist.sh $(DIST_ARCHITECTURES)

profile: ## Renew the profile with which the compiler optimizes the binary.
	GO="$(GO)" tools/profile.sh

test: ## Run the Go tests.
	@$(GO) list $(PACKAGES) >/dev/null
	$(GO) list $(PACKAGES) | grep -Ev '$(TIMED_PACKAGE_PATTERN)' | xargs -r $(GO) test -timeout 20m $(TEST_FLAGS)
	$(GO) list $(PACKAGES) | grep -E '$(TIMED_PACKAGE_PATTERN)' | xargs -r $(GO) test -p 1 -timeout 20m $(TEST_FLAGS)
	$(if $(EXAMPLE),$(GO) test -C $(EXAMPLE) $(TEST_FLAGS) .)

test-quick: ## Run the Go tests except those of the slow packages.
	$(GO) test $(TEST_FLAGS) $$($(GO) list $(PACKAGES) | grep -Ev '$(SLOW_PACKAGE_PATTERN)')

test-race: ## Run the Go tests with the race detector, which needs a C compiler.
	CGO_ENABLED=1 $(GO) test -race -timeout 40m $(TEST_FLAGS) $(PACKAGES)

check-race: ## Run the tests of the core packages with the race detector.
	GO="$(GO)" tools/race.sh $(RACE_PACKAGES)

check-invariants: ## Run the tests of the engine and the store with the checks behind the build tag "invariants".
	$(GO) test -tags invariants $(TEST_FLAGS) ./internal/storage/lsm/... ./internal/storage/mvcc ./internal/store/... ./test/protocol ./test/replication/sharding

check-links: $(VENV)/installed ## Compare link extraction with Python libraries on the WARC files in CUTWATER_CORPUS_DIR.
	$(VENV)/bin/python test/linkcheck/compare.py "$${CUTWATER_CORPUS_DIR:?set it to a directory of WARC files}"

check-parquet: build $(CLIENTS_VENV)/installed ## Compare a Parquet export, read with DuckDB, with the JSON Lines export.
	cd test/clients && ../../$(CLIENTS_VENV)/bin/python -B -m unittest test_local_cluster test_parquet test_data_tools test_kafka_messages

check-python: build $(SEARCH_VENV)/installed $(LINT_VENV)/installed ## Install and test the Python client, and keep a tantivy index current through crashes.
	$(SEARCH_VENV)/bin/python -m pip install --quiet --disable-pip-version-check ./python
	$(LINT_VENV)/bin/mypy --cache-dir /dev/null --python-executable $(SEARCH_VENV)/bin/python --disallow-untyped-defs python/cutwater examples/search
	cd test/clients && $(abspath $(SEARCH_VENV))/bin/python -B -m unittest test_python_client

check-crawlers: build $(CLIENTS_VENV)/installed ## Crawl and recrawl a local site with wget and Scrapy, and check the views.
	cd test/clients && echo test_crawlers test_scrapy_pipeline test_site_spider | xargs -n 1 -P 3 ../../$(CLIENTS_VENV)/bin/python -B -m unittest

$(VENV)/installed: test/linkcheck/requirements.txt
$(CLIENTS_VENV)/installed: test/clients/requirements.txt
$(LINT_VENV)/installed: tools/lint-requirements.txt
$(SEARCH_VENV)/installed: examples/search/requirements.txt
$(VENV)/installed $(CLIENTS_VENV)/installed $(LINT_VENV)/installed $(SEARCH_VENV)/installed:
	$(PYTHON) -m venv $(@D)
	$(@D)/bin/python -m pip install --quiet --disable-pip-version-check -r $<
	touch $@

check-console: ## Test the console in Chromium. CUTWATER_SCREENSHOT_DIR, if set, receives screenshots.
	CUTWATER_CHROMIUM="$(CHROMIUM)" $(GO) test -count=1 -run TestConsole $(TEST_FLAGS) ./internal/gateway

check-deploy: build ## Check the alerts and the dashboard with Prometheus, and the units with systemd.
	$(PROMTOOL) check config deploy/prometheus/prometheus.yml
	$(PROMTOOL) test rules deploy/prometheus/alerts_test.yml
	test/install/check_units.sh
	CUTWATER_PROMETHEUS="$(PROMETHEUS)" $(GO) test -count=1 -run TestPrometheus $(TEST_FLAGS) ./test/endtoend

check-proxies: ## Run the commands through nginx and HAProxy while a gateway is killed.
	CUTWATER_NGINX="$(NGINX)" CUTWATER_HAPROXY="$(HAPROXY)" $(GO) test -count=1 -run TestProxy $(TEST_FLAGS) ./test/endtoend

check-s3: $(MINIO) ## Run the commands against a MinIO server, with throttling and broken transfers.
	CUTWATER_MINIO="$(abspath $(MINIO))" $(GO) test -count=1 -run TestS3 $(TEST_FLAGS) ./internal/jobs/location ./internal/jobs/export ./internal/jobs/backup ./internal/cli

bin/tools/minio@%/bin/minio:
	micromamba create --quiet --yes --prefix $(CURDIR)/bin/tools/minio@$* --channel conda-forge minio-server=$*

check-kafka: build $(CLIENTS_VENV)/installed ## Run the Kafka example against a broker through kills, which needs Java and Maven.
	mvn --quiet --file test/clients/kafka/pom.xml dependency:copy-dependencies -DoutputDirectory=$(CURDIR)/bin/tools/kafka
	cd test/clients && ../../$(CLIENTS_VENV)/bin/python -B -m unittest test_kafka

check-upgrade: ## Upgrade from the previous release, and roll a loaded cluster to a build with a gated change.
	$(GO) test -count=1 -run 'TestRollingUpgrade|TestUpgrade' $(TEST_FLAGS) ./test/endtoend -upgrade

check-install: ## Run HEAD from a release archive and from "go install", outside the checkout.
	test/install/run.sh

check-peers: ## Compile and vet the Go programs of the comparison with other systems.
	$(GO) vet -C bench/peers ./...

fuzz: ## Run each fuzz target on FUZZ_COUNT inputs.
	@for package in $$($(GO) list $(PACKAGES)); do \
		for target in $$($(GO) test -list '^Fuzz' $$package | grep '^Fuzz'); do \
			echo $$target && $(GO) test -run '^$$' -fuzz "^$$target$$" -fuzztime $(FUZZ_COUNT)x -fuzzminimizetime 100x $(TEST_FLAGS) $$package || exit 1; \
		done; \
	done

check-model: ## Check the protocol models, which needs Spin and gcc.
	test/model/run.sh

check-simulation: ## Simulate a cluster under faults, for SEEDS seeds from SEED on.
	$(GO) test -count=1 -timeout 0 -v ./test/simulation -seed $(SEED) -seeds $(SEEDS) $(TEST_FLAGS)

format-fixtures: ## Write the missing fixtures of the current stored formats into test/format/testdata.
	$(GO) test -count=1 -run TestWriteFixtures ./test/format -write-fixtures

lint: $(LINTER) ## Check the package layers, and run golangci-lint on all code, tests included.
	$(GO) run ./tools/checklayers
	$(LINTER) run $(PACKAGES)
	$(MAKE) --no-print-directory lint-line-length
	$(if $(EXAMPLE),cd $(EXAMPLE) && "$(CURDIR)/$(LINTER)" run)

lint-line-length: $(LINTER) ## Fail if a Go line that changed after v0.5.0 has over 120 characters.
	@if git cat-file -e $(LINE_LENGTH_BASE) 2>/dev/null; then \
		$(LINTER) run --enable-only lll --new-from-rev $(LINE_LENGTH_BASE) $(PACKAGES); \
	else echo "commit $(LINE_LENGTH_BASE) is not in this checkout: skipping the check of line lengths"; fi

$(OXLINT)/node_modules:
	npm install --silent --prefix $(OXLINT) $(notdir $(OXLINT))

lint-scripts: $(LINT_VENV)/installed $(OXLINT)/node_modules ## Lint all Python, JavaScript and shell code, which needs npm.
	$(OXLINT)/node_modules/.bin/oxlint --deny-warnings $$(git ls-files '*.js')
	$(LINT_VENV)/bin/ruff check $$(git ls-files '*.py')
	$(LINT_VENV)/bin/shellcheck --exclude SC1090,SC1091 .ci/run $$(git ls-files '*.sh')

check-types: $(LINT_VENV)/installed $(CLIENTS_VENV)/installed ## Run mypy on the Python code that is not a test.
	for paths in examples/kafka examples/scrapy 'bench/*.py bench/cluster/*.py' bench/peers; do \
		$(LINT_VENV)/bin/mypy --cache-dir /dev/null --python-executable $(CLIENTS_VENV)/bin/python --disallow-untyped-defs $$paths || exit 1; \
	done

vet: ## Run go vet.
	$(GO) vet $(PACKAGES)

format: $(LINTER) ## Format the Go code and its imports.
	$(LINTER) fmt

check-format: ## Fail if gofmt would change a file.
	@files=$$(gofmt -l .) && test -z "$$files" || { echo "not formatted: $$files" >&2; exit 1; }

generate: $(GENERATORS) ## Regenerate the Go code of proto/, and the command and metric references.
	cd proto && PATH="$(PLUGIN_PATH):$$PATH" "$(CURDIR)/$(call get_tool_binary,$(BUF))" generate
	$(MAKE) --no-print-directory generate-reference

generate-reference: ## Regenerate only the command and metric references.
	$(GO) run ./tools/genreference

check-generated: ## Fail if "make generate" changes a file.
	@before=$$(mktemp -d) && trap 'rm -rf "$$before"' EXIT && cp -R proto docs/reference "$$before" && \
		$(MAKE) --no-print-directory generate && \
		{ diff -r "$$before/proto" proto && diff -r "$$before/reference" docs/reference || { echo "the generated files were stale: commit them" >&2; exit 1; }; }

tools: $(GENERATORS) $(LINTER) ## Install the pinned tools under bin/tools.

python-environments: $(VENV)/installed $(CLIENTS_VENV)/installed $(LINT_VENV)/installed $(SEARCH_VENV)/installed ## Install the Python packages of the checks under bin/tools.

clean: ## Remove the binary, the tools and the archives.
	rm -rf bin dist

help: ## List the targets.
	@awk -F ':.*## ' '/^[a-z-]+:.*## / {printf "%-19s %s\n", $$1, $$2}' $(MAKEFILE_LIST)

define install_tool
$(call get_tool_binary,$(1)):
	GOBIN="$(CURDIR)/$(call get_tool_directory,$(1))" $(GO) install $(1)
endef
$(foreach tool,$(TOOLS),$(eval $(call install_tool,$(tool))))
