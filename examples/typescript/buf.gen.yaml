version: v2
inputs:
  - directory: ../../proto
    paths:
      - ../../proto/seqkv/v1
plugins:
  - local: protoc-gen-ts_proto
    out: src/gen
    opt:
      - outputServices=grpc-js
      - env=node
      - useExactTypes=false
      - forceLong=bigint
      - esModuleInterop=true
      - importSuffix=.js
