version: "2"

linters:
  default: standard # errcheck, govet, ineffassign, staticcheck, unused
  enable:
    - copyloopvar
    - depguard
    - durationcheck
    - errorlint # a wrapped error is matched with errors.Is or errors.As
    - misspell
    - nolintlint # a suppression names its linter and its reason
    - unconvert
    - usetesting
    - wastedassign
  settings:
    depguard:
      rules:
        bubbles:
          deny:
            - pkg: testing/synctest
              desc: use internal/testing/bubble, or the race detector can crash
    errcheck:
      exclude-functions:
        - crypto/rand.Read # never fails
        - fmt.Fprint
        - fmt.Fprintf
        - fmt.Fprintln
    nolintlint:
      require-explanation: true
      require-specific: true
    usetesting:
      # Tests keep some directories and contexts past the end of t.
      context-background: false
      context-todo: false
      os-mkdir-temp: false
  exclusions:
    generated: lax
    rules:
      # Whatever must be durable is synced before it is closed.
      - linters: [errcheck]
        source: '^\s*defer .*Close\(\)'

formatters:
  enable:
    - gofmt
  exclusions:
    generated: lax

issues:
  max-issues-per-linter: 0
  max-same-issues: 0
