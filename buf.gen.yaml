# Regenerate internal/shared/pb with: go generate ./internal/shared/pb
version: v2
inputs:
  - directory: proto
plugins:
  - local: [go, tool, -modfile=tools/go.mod, protoc-gen-go]
    out: internal/shared/pb
    opt: paths=source_relative
  - local: [go, tool, -modfile=tools/go.mod, protoc-gen-go-vtproto]
    out: internal/shared/pb
    # Only a pooled message's decoder reuses the elements of its lists, which RequestDecoder relies on.
    opt: paths=source_relative,features=marshal+unmarshal_unsafe+size+clone+equal+pool,pool=github.com/ledgerlock/ledgerlock/internal/shared/pb.Transaction
  - local: [go, run, -C, tools, ./protoc-gen-copy]
    out: internal/shared/pb
