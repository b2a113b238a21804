version: v2
plugins:
  - local: protoc-gen-go
    out: .
    opt: module=github.com/cutwater/cutwater/proto
  - local: protoc-gen-go-grpc
    out: .
    opt: module=github.com/cutwater/cutwater/proto
  - local: protoc-gen-go-vtproto
    out: .
    opt: module=github.com/cutwater/cutwater/proto,features=marshal+unmarshal+unmarshal_unsafe+size+clone+equal
