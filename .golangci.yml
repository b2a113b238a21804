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

  settings:
    nolintlint:
      require-explanation: true
      require-specific: true

    revive:
      rules:
        - name: context-as-argument
          arguments: [{allowTypesBefore: "*testing.T,*testing.B,testing.TB"}]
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

    # Imports point down this list. Test files and clustertest are exempt.
    #
    #   cmd
    #   internal/cli
    #   internal/bench
    #   internal/launcher, internal/backup
    #   internal/gateway
    #   linkindex, combine
    #   observer
    #   client
    #   internal/coordinator, internal/store, internal/security
    #   internal/routing, internal/node
    #   internal/mvcc, internal/multiraft
    #   internal/rpc, internal/queue, internal/shardmap, internal/lsm, internal/monitor, internal/memory
    #   proto
    depguard:
      rules:
        cli:
          files: ["${config-path}/internal/cli/**", "!$test"]
          deny:
            - {pkg: github.com/cutwater/cutwater/cmd, desc: imports point down the layer list}
        bench-salvage:
          files: ["${config-path}/internal/bench/**", "${config-path}/internal/salvage/**", "!$test"]
          deny:
            - {pkg: github.com/cutwater/cutwater/cmd, desc: imports point down the layer list}
            - {pkg: github.com/cutwater/cutwater/internal/cli, desc: imports point down the layer list}
        launcher:
          files: ["${config-path}/internal/launcher/**", "${config-path}/internal/backup/**", "!$test"]
          deny:
            - {pkg: github.com/cutwater/cutwater/cmd, desc: imports point down the layer list}
            - {pkg: github.com/cutwater/cutwater/internal/cli, desc: imports point down the layer list}
            - {pkg: github.com/cutwater/cutwater/internal/bench, desc: imports point down the layer list}
        gateway:
          files: ["${config-path}/internal/gateway/**", "!$test"]
          deny:
            - {pkg: github.com/cutwater/cutwater/cmd, desc: imports point down the layer list}
            - {pkg: github.com/cutwater/cutwater/internal/cli, desc: imports point down the layer list}
            - {pkg: github.com/cutwater/cutwater/internal/bench, desc: imports point down the layer list}
            - {pkg: github.com/cutwater/cutwater/internal/launcher, desc: imports point down the layer list}
            - {pkg: github.com/cutwater/cutwater/internal/backup, desc: imports point down the layer list}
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
            - github.com/cutwater/cutwater/internal/routing
            - github.com/cutwater/cutwater/internal/node
            - github.com/cutwater/cutwater/internal/mvcc
            - github.com/cutwater/cutwater/internal/multiraft
            - github.com/cutwater/cutwater/internal/security
            - github.com/cutwater/cutwater/internal/rpc
            - github.com/cutwater/cutwater/internal/queue
            - github.com/cutwater/cutwater/internal/shardmap
            - github.com/cutwater/cutwater/internal/lsm
            - github.com/cutwater/cutwater/internal/monitor
            - github.com/cutwater/cutwater/internal/memory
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
            - github.com/cutwater/cutwater/internal/routing
            - github.com/cutwater/cutwater/internal/node
            - github.com/cutwater/cutwater/internal/mvcc
            - github.com/cutwater/cutwater/internal/multiraft
            - github.com/cutwater/cutwater/internal/security
            - github.com/cutwater/cutwater/internal/rpc
            - github.com/cutwater/cutwater/internal/queue
            - github.com/cutwater/cutwater/internal/shardmap
            - github.com/cutwater/cutwater/internal/lsm
            - github.com/cutwater/cutwater/internal/monitor
            - github.com/cutwater/cutwater/internal/memory
            - github.com/cutwater/cutwater/proto
          deny:
            - {pkg: github.com/cutwater/cutwater/, desc: imports point down the layer list}
        coordinator-store:
          files: ["${config-path}/internal/coordinator/**", "${config-path}/internal/store/**", "${config-path}/internal/security/**", "!$test"]
          list-mode: lax
          allow:
            - github.com/cutwater/cutwater/internal/coordinator
            - github.com/cutwater/cutwater/internal/store
            - github.com/cutwater/cutwater/internal/routing
            - github.com/cutwater/cutwater/internal/node
            - github.com/cutwater/cutwater/internal/mvcc
            - github.com/cutwater/cutwater/internal/multiraft
            - github.com/cutwater/cutwater/internal/security
            - github.com/cutwater/cutwater/internal/rpc
            - github.com/cutwater/cutwater/internal/queue
            - github.com/cutwater/cutwater/internal/shardmap
            - github.com/cutwater/cutwater/internal/lsm
            - github.com/cutwater/cutwater/internal/monitor
            - github.com/cutwater/cutwater/internal/memory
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
            - github.com/cutwater/cutwater/internal/rpc
            - github.com/cutwater/cutwater/internal/queue
            - github.com/cutwater/cutwater/internal/shardmap
            - github.com/cutwater/cutwater/internal/lsm
            - github.com/cutwater/cutwater/internal/monitor
            - github.com/cutwater/cutwater/internal/memory
            - github.com/cutwater/cutwater/proto
          deny:
            - {pkg: github.com/cutwater/cutwater/, desc: imports point down the layer list}
        mvcc-multiraft:
          files: ["${config-path}/internal/mvcc/**", "${config-path}/internal/multiraft/**", "!$test"]
          list-mode: lax
          allow:
            - github.com/cutwater/cutwater/internal/mvcc
            - github.com/cutwater/cutwater/internal/multiraft
            - github.com/cutwater/cutwater/internal/rpc
            - github.com/cutwater/cutwater/internal/queue
            - github.com/cutwater/cutwater/internal/shardmap
            - github.com/cutwater/cutwater/internal/lsm
            - github.com/cutwater/cutwater/internal/monitor
            - github.com/cutwater/cutwater/internal/memory
            - github.com/cutwater/cutwater/proto
          deny:
            - {pkg: github.com/cutwater/cutwater/, desc: imports point down the layer list}
        rpc:
          files: ["${config-path}/internal/rpc/**", "!$test"]
          list-mode: lax
          allow:
            - github.com/cutwater/cutwater/internal/rpc
            - github.com/cutwater/cutwater/internal/queue
            - github.com/cutwater/cutwater/internal/shardmap
            - github.com/cutwater/cutwater/internal/lsm
            - github.com/cutwater/cutwater/internal/monitor
            - github.com/cutwater/cutwater/internal/memory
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
