version: v2
plugins:
  - local: protoc-gen-go
    out: .
    opt: module=github.com/seqkv/seqkv
  - local: protoc-gen-connect-go
    out: .
    opt: module=github.com/seqkv/seqkv
  - local: protoc-gen-go-vtproto
    out: .
    opt:
      - module=github.com/seqkv/seqkv
      - features=marshal+unmarshal+unmarshal_unsafe+size+clone+equal
