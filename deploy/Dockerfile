# In the root of a checkout: docker build -f deploy/Dockerfile --build-arg VERSION=v1.0.0 -t seqkv:v1.0.0 .
FROM golang:1.26 AS build
ARG VERSION=devel
ENV CGO_ENABLED=0
WORKDIR /source
COPY go.mod go.sum ./
RUN go mod download
COPY . .
RUN scripts/build-image-root.sh "$VERSION" /image && chown 65532:65532 /image/var/lib/seqkv

FROM scratch
COPY --from=build /image /
USER 65532:65532
ENV PATH=/usr/local/bin
EXPOSE 7400 7402 7420 7500 7501 7600
ENTRYPOINT ["seqkv"]
