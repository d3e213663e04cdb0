# One node or anchor, whose folder is mounted at /machine. See docs/deploying.md.
FROM golang:1.26 AS build
WORKDIR /src
COPY go.mod go.sum ./
RUN go mod download
COPY . .
ARG RELEASE
RUN CGO_ENABLED=0 go build -trimpath \
    -ldflags "-X github.com/ledgerlock/ledgerlock/internal/server/monitor.build=$RELEASE" -o /ledgerlock ./cmd/ledgerlock

FROM scratch
COPY --from=build /ledgerlock /ledgerlock
USER 65532:65532
ENTRYPOINT ["/ledgerlock"]
CMD ["serve", "/machine"]
