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

    # tools/checklayers enforces the order of the layers. These packages may import less.
    depguard:
      rules:
        linkindex:
          files: ["${config-path}/linkindex/**", "!$test"]
          list-mode: lax
          allow:
            - github.com/cutwater/cutwater/linkindex
            - github.com/cutwater/cutwater/crawl
            - github.com/cutwater/cutwater/observer
            - github.com/cutwater/cutwater/scheduler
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
        crawl:
          files: ["${config-path}/crawl/**", "!$test"]
          list-mode: lax
          allow:
            - github.com/cutwater/cutwater/crawl
          deny:
            - {pkg: github.com/cutwater/cutwater/, desc: crawl imports no storage code}
