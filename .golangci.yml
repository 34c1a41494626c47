version: "2"
linters:
  default: standard
  enable:
    - bodyclose
    - copyloopvar
    - depguard
    - errorlint
    - forbidigo
    - misspell
    - unconvert
    - usetesting
  settings:
    forbidigo:
      forbid:
        - pattern: \.EstimateDiskUsage
          msg: it has a data race; use Engine.estimateSpanBytes
    # The packages of the bundled store, from the lowest to the highest, as in docs/internals/architecture.md. Each rule
    # denies one package to those below it. An import of bundled itself is a cycle, which the compiler refuses.
    depguard:
      rules:
        below-codec:
          list-mode: lax
          files:
            - "**/bundled/{waitlist}/**"
          deny:
            - pkg: github.com/seqkv/seqkv/internal/store/bundled/codec
        below-transport:
          list-mode: lax
          files:
            - "**/bundled/{waitlist,codec}/**"
          deny:
            - pkg: github.com/seqkv/seqkv/internal/store/bundled/transport
        below-topology:
          list-mode: lax
          files:
            - "**/bundled/{waitlist,codec,transport}/**"
          deny:
            - pkg: github.com/seqkv/seqkv/internal/store/bundled/topology
        below-datadir:
          list-mode: lax
          files:
            - "**/bundled/{waitlist,codec,transport,topology}/**"
          deny:
            - pkg: github.com/seqkv/seqkv/internal/store/bundled/datadir
        below-wal:
          list-mode: lax
          files:
            - "**/bundled/{waitlist,codec,transport,topology,datadir}/**"
          deny:
            - pkg: github.com/seqkv/seqkv/internal/store/bundled/log/wal
        below-consensus:
          list-mode: lax
          files:
            - "**/bundled/{waitlist,codec,transport,topology,datadir,log/wal}/**"
          allow:
            - github.com/seqkv/seqkv/internal/store/bundled/log/consensus/logpb
          deny:
            - pkg: github.com/seqkv/seqkv/internal/store/bundled/log/consensus
        below-membership:
          list-mode: lax
          files:
            - "**/bundled/{waitlist,codec,transport,topology,datadir,log/wal,log/consensus}/**"
          deny:
            - pkg: github.com/seqkv/seqkv/internal/store/bundled/membership
        below-partition:
          list-mode: lax
          files:
            - "**/bundled/{waitlist,codec,transport,topology,datadir,log/wal,log/consensus,membership}/**"
          deny:
            - pkg: github.com/seqkv/seqkv/internal/store/bundled/log/partition
        below-barrier:
          list-mode: lax
          files:
            - "**/bundled/{waitlist,codec,transport,topology,datadir,log/wal,log/consensus,membership,log/partition}/**"
          deny:
            - pkg: github.com/seqkv/seqkv/internal/store/bundled/log/barrier
        below-feed:
          list-mode: lax
          files:
            - "**/bundled/{waitlist,codec,transport,topology,datadir,log/wal,log/consensus,membership,log/partition,log/barrier}/**"
          deny:
            - pkg: github.com/seqkv/seqkv/internal/store/bundled/log/feed
        below-rowcache:
          list-mode: lax
          files:
            - "**/bundled/{waitlist,codec,transport,topology,datadir,log/wal,log/consensus,membership,log/partition,log/barrier,log/feed,log/recent}/**"
          deny:
            - pkg: github.com/seqkv/seqkv/internal/store/bundled/storage/rowcache
        below-tableindex:
          list-mode: lax
          files:
            - "**/bundled/{waitlist,codec,transport,topology,datadir,log/wal,log/consensus,membership,log/partition,log/barrier,log/feed,log/recent,storage/rowcache}/**"
          deny:
            - pkg: github.com/seqkv/seqkv/internal/store/bundled/storage/tableindex
        below-engine:
          list-mode: lax
          files:
            - "**/bundled/{waitlist,codec,transport,topology,datadir,log/wal,log/consensus,membership,log/partition,log/barrier,log/feed,log/recent,storage/rowcache,storage/tableindex}/**"
          deny:
            - pkg: github.com/seqkv/seqkv/internal/store/bundled/storage/engine
        below-shard:
          list-mode: lax
          files:
            - "**/bundled/{waitlist,codec,transport,topology,datadir,log/wal,log/consensus,membership,log/partition,log/barrier,log/feed,log/recent,storage/rowcache,storage/tableindex,storage/engine}/**"
          deny:
            - pkg: github.com/seqkv/seqkv/internal/store/bundled/storage/shard
        below-router:
          list-mode: lax
          files:
            - "**/bundled/{waitlist,codec,transport,topology,datadir,log/wal,log/consensus,membership,log/partition,log/barrier,log/feed,log/recent,storage/rowcache,storage/tableindex,storage/engine,storage/shard}/**"
          deny:
            - pkg: github.com/seqkv/seqkv/internal/store/bundled/relay/router
        below-admin:
          list-mode: lax
          files:
            - "**/bundled/{waitlist,codec,transport,topology,datadir,log/wal,log/consensus,membership,log/partition,log/barrier,log/feed,log/recent,storage/rowcache,storage/tableindex,storage/engine,storage/shard,relay/router}/**"
          deny:
            - pkg: github.com/seqkv/seqkv/internal/store/bundled/admin
  exclusions:
    generated: strict
    presets:
      - std-error-handling
formatters:
  enable:
    - gofmt
issues:
  max-issues-per-linter: 0
  max-same-issues: 0
