# From the repository's root: docker build -f deploy/Dockerfile -t kestrel .
FROM golang:1.26 AS build
WORKDIR /source
COPY . .
RUN CGO_ENABLED=0 go build -trimpath -ldflags=-s -o /kestrel ./cmd/kestrel

# The manifests need a shell to lay out a home.
FROM debian:12-slim
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
COPY --from=build /kestrel /usr/local/bin/kestrel
RUN install -d -o 65532 -g 65532 -m 700 /var/lib/kestrel /var/cache/kestrel
USER 65532:65532
# A member of the anchor keeps notes there that must outlast its container, and be in no backup of its home.
ENV XDG_CACHE_HOME=/var/cache
VOLUME /var/lib/kestrel /var/cache/kestrel
EXPOSE 7100 7101 7201
ENTRYPOINT ["kestrel"]
CMD ["node", "--home", "/var/lib/kestrel"]
