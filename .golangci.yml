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
            - pkg: github.com/seqkv/seqkv/internal/store/bundled/wal
        below-consensus:
          list-mode: lax
          files:
            - "**/bundled/{waitlist,codec,transport,topology,datadir,wal}/**"
          allow:
            - github.com/seqkv/seqkv/internal/store/bundled/consensus/logpb
          deny:
            - pkg: github.com/seqkv/seqkv/internal/store/bundled/consensus
        below-membership:
          list-mode: lax
          files:
            - "**/bundled/{waitlist,codec,transport,topology,datadir,wal,consensus}/**"
          deny:
            - pkg: github.com/seqkv/seqkv/internal/store/bundled/membership
        below-partition:
          list-mode: lax
          files:
            - "**/bundled/{waitlist,codec,transport,topology,datadir,wal,consensus,membership}/**"
          deny:
            - pkg: github.com/seqkv/seqkv/internal/store/bundled/partition
        below-barrier:
          list-mode: lax
          files:
            - "**/bundled/{waitlist,codec,transport,topology,datadir,wal,consensus,membership,partition}/**"
          deny:
            - pkg: github.com/seqkv/seqkv/internal/store/bundled/barrier
        below-feed:
          list-mode: lax
          files:
            - "**/bundled/{waitlist,codec,transport,topology,datadir,wal,consensus,membership,partition,barrier}/**"
          deny:
            - pkg: github.com/seqkv/seqkv/internal/store/bundled/feed
        below-rowcache:
          list-mode: lax
          files:
            - "**/bundled/{waitlist,codec,transport,topology,datadir,wal,consensus,membership,partition,barrier,feed,recent}/**"
          deny:
            - pkg: github.com/seqkv/seqkv/internal/store/bundled/rowcache
        below-tableindex:
          list-mode: lax
          files:
            - "**/bundled/{waitlist,codec,transport,topology,datadir,wal,consensus,membership,partition,barrier,feed,recent,rowcache}/**"
          deny:
            - pkg: github.com/seqkv/seqkv/internal/store/bundled/tableindex
        below-engine:
          list-mode: lax
          files:
            - "**/bundled/{waitlist,codec,transport,topology,datadir,wal,consensus,membership,partition,barrier,feed,recent,rowcache,tableindex}/**"
          deny:
            - pkg: github.com/seqkv/seqkv/internal/store/bundled/engine
        below-shard:
          list-mode: lax
          files:
            - "**/bundled/{waitlist,codec,transport,topology,datadir,wal,consensus,membership,partition,barrier,feed,recent,rowcache,tableindex,engine}/**"
          deny:
            - pkg: github.com/seqkv/seqkv/internal/store/bundled/shard
        below-router:
          list-mode: lax
          files:
            - "**/bundled/{waitlist,codec,transport,topology,datadir,wal,consensus,membership,partition,barrier,feed,recent,rowcache,tableindex,engine,shard}/**"
          deny:
            - pkg: github.com/seqkv/seqkv/internal/store/bundled/router
        below-admin:
          list-mode: lax
          files:
            - "**/bundled/{waitlist,codec,transport,topology,datadir,wal,consensus,membership,partition,barrier,feed,recent,rowcache,tableindex,engine,shard,router}/**"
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
