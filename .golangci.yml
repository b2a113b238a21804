version: "2"

run:
  timeout: 10m
  allow-parallel-runners: true

issues:
  max-issues-per-linter: 0
  max-same-issues: 0

formatters:
  enable: [gofmt, goimports]
  settings:
    goimports:
      local-prefixes: [github.com/cutwater/cutwater]

linters:
  default: none
  enable:
    - depguard
    - errcheck
    - errorlint
    - govet
    - ineffassign
    - misspell
    - nolintlint
    - revive
    - staticcheck
    - unconvert
    - unused

  exclusions:
    generated: strict
    # Unchecked errors of Close, Flush, os.Remove and the print functions.
    presets: [std-error-handling]
    rules:
      # Like the helpers in a _test.go file, these need a comment only where the name is not enough.
      - {path: ^test/replication/fixture/, linters: [revive], text: "^exported:"}

  settings:
    nolintlint:
      require-explanation: true
      require-specific: true

    revive:
      rules:
        - name: context-as-argument
          arguments: [{allowTypesBefore: "*testing.T,*testing.B,testing.TB,*fixture.Fixture"}]
        - name: context-keys-type
        - name: dot-imports
        - name: error-naming
        - name: error-return
        - name: errorf
        - name: exported
          arguments: [disableStutteringCheck]
        - name: increment-decrement
        - name: indent-error-flow
        - name: package-comments
        - name: range
        - name: receiver-naming
        - name: superfluous-else
        - name: time-naming
        - name: unreachable-code
        - name: var-declaration
        - name: var-naming
          arguments: [[], [], [{skipPackageNameCollisionWithGoStd: true}]]

    # Imports point down this list. Test files, test/, bench/ and clustertest are exempt.
    # A package that has no rule of its own is in the layer above proto.
    #
    #   cmd
    #   internal/cli
    #   internal/bench
    #   internal/launcher, internal/backup, internal/loader
    #   internal/gateway
    #   linkindex, combine
    #   observer
    #   client
    #   internal/salvage, internal/coordinator, internal/store
    #   internal/routing, internal/node, internal/security
    #   internal/mvcc, internal/multiraft, internal/tunnel
    #   internal/rpc
    #   internal/queue, internal/socket, internal/reduce, internal/pacing, internal/invariants, internal/shardmap, internal/lsm, internal/monitor, internal/memory, internal/fileio
    #   internal/diskspace, internal/timing
    #   proto
    depguard:
      rules:
        product:
          files: ["${config-path}/cmd/**", "${config-path}/internal/**", "!$test"]
          deny:
            - {pkg: github.com/cutwater/cutwater/clustertest, desc: only tests import test code}
            - {pkg: github.com/cutwater/cutwater/test, desc: only tests import test code}
        bench:
          files: ["${config-path}/internal/bench/**", "!$test"]
          deny:
            - {pkg: github.com/cutwater/cutwater/internal/cli, desc: imports point down the layer list}
        launcher-backup:
          files: ["${config-path}/internal/launcher/**", "${config-path}/internal/backup/**", "${config-path}/internal/loader/**", "!$test"]
          deny:
            - {pkg: github.com/cutwater/cutwater/internal/cli, desc: imports point down the layer list}
            - {pkg: github.com/cutwater/cutwater/internal/bench, desc: imports point down the layer list}
        gateway:
          files: ["${config-path}/internal/gateway/**", "!$test"]
          deny:
            - {pkg: github.com/cutwater/cutwater/internal/cli, desc: imports point down the layer list}
            - {pkg: github.com/cutwater/cutwater/internal/bench, desc: imports point down the layer list}
            - {pkg: github.com/cutwater/cutwater/internal/launcher, desc: imports point down the layer list}
            - {pkg: github.com/cutwater/cutwater/internal/backup, desc: imports point down the layer list}
            - {pkg: github.com/cutwater/cutwater/internal/loader, desc: imports point down the layer list}
        linkindex:
          files: ["${config-path}/linkindex/**", "!$test"]
          list-mode: lax
          allow:
            - github.com/cutwater/cutwater/linkindex
            - github.com/cutwater/cutwater/crawl
            - github.com/cutwater/cutwater/observer
            - github.com/cutwater/cutwater/client
          deny:
            - {pkg: github.com/cutwater/cutwater/, desc: linkindex uses only crawl and the public API}
        combine:
          files: ["${config-path}/combine/**", "!$test"]
          list-mode: lax
          allow:
            - github.com/cutwater/cutwater/observer
            - github.com/cutwater/cutwater/client
          deny:
            - {pkg: github.com/cutwater/cutwater/, desc: combine uses only the public API}
        observer:
          files: ["${config-path}/observer/**", "!$test"]
          list-mode: lax
          allow:
            - github.com/cutwater/cutwater/observer
            - github.com/cutwater/cutwater/client
            - github.com/cutwater/cutwater/internal/coordinator
            - github.com/cutwater/cutwater/internal/store
            - github.com/cutwater/cutwater/internal/security
            - github.com/cutwater/cutwater/internal/routing
            - github.com/cutwater/cutwater/internal/node
            - github.com/cutwater/cutwater/internal/mvcc
            - github.com/cutwater/cutwater/internal/multiraft
            - github.com/cutwater/cutwater/internal/tunnel
            - github.com/cutwater/cutwater/internal/rpc
            - github.com/cutwater/cutwater/internal/queue
            - github.com/cutwater/cutwater/internal/nonce
            - github.com/cutwater/cutwater/internal/reduce
            - github.com/cutwater/cutwater/internal/pacing
            - github.com/cutwater/cutwater/internal/invariants
            - github.com/cutwater/cutwater/internal/shardmap
            - github.com/cutwater/cutwater/internal/lsm
            - github.com/cutwater/cutwater/internal/monitor
            - github.com/cutwater/cutwater/internal/memory
            - github.com/cutwater/cutwater/internal/diskspace
            - github.com/cutwater/cutwater/internal/timing
            - github.com/cutwater/cutwater/proto
          deny:
            - {pkg: github.com/cutwater/cutwater/, desc: imports point down the layer list}
        client:
          files: ["${config-path}/client/**", "!$test"]
          list-mode: lax
          allow:
            - github.com/cutwater/cutwater/client
            - github.com/cutwater/cutwater/internal/coordinator
            - github.com/cutwater/cutwater/internal/store
            - github.com/cutwater/cutwater/internal/security
            - github.com/cutwater/cutwater/internal/routing
            - github.com/cutwater/cutwater/internal/node
            - github.com/cutwater/cutwater/internal/mvcc
            - github.com/cutwater/cutwater/internal/multiraft
            - github.com/cutwater/cutwater/internal/tunnel
            - github.com/cutwater/cutwater/internal/rpc
            - github.com/cutwater/cutwater/internal/queue
            - github.com/cutwater/cutwater/internal/nonce
            - github.com/cutwater/cutwater/internal/reduce
            - github.com/cutwater/cutwater/internal/pacing
            - github.com/cutwater/cutwater/internal/invariants
            - github.com/cutwater/cutwater/internal/shardmap
            - github.com/cutwater/cutwater/internal/lsm
            - github.com/cutwater/cutwater/internal/monitor
            - github.com/cutwater/cutwater/internal/memory
            - github.com/cutwater/cutwater/internal/diskspace
            - github.com/cutwater/cutwater/internal/timing
            - github.com/cutwater/cutwater/proto
          deny:
            - {pkg: github.com/cutwater/cutwater/, desc: imports point down the layer list}
        coordinator-store:
          files: ["${config-path}/internal/coordinator/**", "${config-path}/internal/store/**", "${config-path}/internal/salvage/**", "!$test"]
          list-mode: lax
          allow:
            - github.com/cutwater/cutwater/internal/salvage
            - github.com/cutwater/cutwater/internal/coordinator
            - github.com/cutwater/cutwater/internal/store
            - github.com/cutwater/cutwater/internal/security
            - github.com/cutwater/cutwater/internal/routing
            - github.com/cutwater/cutwater/internal/node
            - github.com/cutwater/cutwater/internal/mvcc
            - github.com/cutwater/cutwater/internal/multiraft
            - github.com/cutwater/cutwater/internal/tunnel
            - github.com/cutwater/cutwater/internal/rpc
            - github.com/cutwater/cutwater/internal/queue
            - github.com/cutwater/cutwater/internal/nonce
            - github.com/cutwater/cutwater/internal/reduce
            - github.com/cutwater/cutwater/internal/pacing
            - github.com/cutwater/cutwater/internal/invariants
            - github.com/cutwater/cutwater/internal/shardmap
            - github.com/cutwater/cutwater/internal/lsm
            - github.com/cutwater/cutwater/internal/monitor
            - github.com/cutwater/cutwater/internal/memory
            - github.com/cutwater/cutwater/internal/diskspace
            - github.com/cutwater/cutwater/internal/timing
            - github.com/cutwater/cutwater/proto
          deny:
            - {pkg: github.com/cutwater/cutwater/, desc: imports point down the layer list}
        routing-node:
          files: ["${config-path}/internal/routing/**", "${config-path}/internal/node/**", "!$test"]
          list-mode: lax
          allow:
            - github.com/cutwater/cutwater/internal/routing
            - github.com/cutwater/cutwater/internal/node
            - github.com/cutwater/cutwater/internal/mvcc
            - github.com/cutwater/cutwater/internal/multiraft
            - github.com/cutwater/cutwater/internal/tunnel
            - github.com/cutwater/cutwater/internal/rpc
            - github.com/cutwater/cutwater/internal/queue
            - github.com/cutwater/cutwater/internal/nonce
            - github.com/cutwater/cutwater/internal/pacing
            - github.com/cutwater/cutwater/internal/invariants
            - github.com/cutwater/cutwater/internal/shardmap
            - github.com/cutwater/cutwater/internal/lsm
            - github.com/cutwater/cutwater/internal/monitor
            - github.com/cutwater/cutwater/internal/memory
            - github.com/cutwater/cutwater/internal/diskspace
            - github.com/cutwater/cutwater/internal/timing
            - github.com/cutwater/cutwater/proto
          deny:
            - {pkg: github.com/cutwater/cutwater/, desc: imports point down the layer list}
        security:
          files: ["${config-path}/internal/security/**", "!$test"]
          list-mode: lax
          allow:
            - github.com/cutwater/cutwater/internal/rpc
          deny:
            - {pkg: github.com/cutwater/cutwater/, desc: imports point down the layer list}
        mvcc-multiraft:
          files: ["${config-path}/internal/mvcc/**", "${config-path}/internal/multiraft/**", "${config-path}/internal/tunnel/**", "!$test"]
          list-mode: lax
          allow:
            - github.com/cutwater/cutwater/internal/mvcc
            - github.com/cutwater/cutwater/internal/multiraft
            - github.com/cutwater/cutwater/internal/rpc
            - github.com/cutwater/cutwater/internal/queue
            - github.com/cutwater/cutwater/internal/nonce
            - github.com/cutwater/cutwater/internal/pacing
            - github.com/cutwater/cutwater/internal/invariants
            - github.com/cutwater/cutwater/internal/shardmap
            - github.com/cutwater/cutwater/internal/lsm
            - github.com/cutwater/cutwater/internal/monitor
            - github.com/cutwater/cutwater/internal/memory
            - github.com/cutwater/cutwater/internal/diskspace
            - github.com/cutwater/cutwater/internal/timing
            - github.com/cutwater/cutwater/proto
          deny:
            - {pkg: github.com/cutwater/cutwater/, desc: imports point down the layer list}
        rpc:
          files: ["${config-path}/internal/rpc/**", "!$test"]
          list-mode: lax
          allow:
            - github.com/cutwater/cutwater/internal/rpc
            - github.com/cutwater/cutwater/internal/socket
            - github.com/cutwater/cutwater/internal/queue
            - github.com/cutwater/cutwater/internal/nonce
            - github.com/cutwater/cutwater/internal/pacing
            - github.com/cutwater/cutwater/internal/invariants
            - github.com/cutwater/cutwater/internal/shardmap
            - github.com/cutwater/cutwater/internal/lsm
            - github.com/cutwater/cutwater/internal/monitor
            - github.com/cutwater/cutwater/internal/memory
            - github.com/cutwater/cutwater/internal/diskspace
            - github.com/cutwater/cutwater/internal/timing
            - github.com/cutwater/cutwater/proto
          deny:
            - {pkg: github.com/cutwater/cutwater/, desc: imports point down the layer list}
        proto:
          files: ["${config-path}/proto/**", "!$test"]
          list-mode: lax
          allow:
            - github.com/cutwater/cutwater/proto
          deny:
            - {pkg: github.com/cutwater/cutwater/, desc: imports point down the layer list}
        crawl:
          files: ["${config-path}/crawl/**", "!$test"]
          list-mode: lax
          allow:
            - github.com/cutwater/cutwater/crawl
          deny:
            - {pkg: github.com/cutwater/cutwater/, desc: crawl imports no storage code}
        others:
          files:
            - $all
            - "!$test"
            - "!${config-path}/{cmd,test,bench,examples,clustertest,linkindex,combine,observer,client,proto,crawl}/**"
            - "!${config-path}/internal/{cli,bench,launcher,backup,loader,gateway,salvage,coordinator,store,routing,node,security,mvcc,multiraft,tunnel,rpc}/**"
          list-mode: lax
          allow:
            - github.com/cutwater/cutwater/internal/diskspace
            - github.com/cutwater/cutwater/internal/timing
            - github.com/cutwater/cutwater/proto
          deny:
            - {pkg: github.com/cutwater/cutwater/, desc: give this package a layer in .golangci.yml}
