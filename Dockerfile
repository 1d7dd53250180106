# An image with the `onetrip` program alone. deploy/compose/ runs a cluster of it.
FROM rust:1.95-bookworm AS build
WORKDIR /source
COPY scripts/install.sh scripts/
RUN bash -c 'source scripts/install.sh && need_build_tools'
COPY . .
RUN cargo build --release --locked --bin onetrip

FROM debian:bookworm-slim
# Backups to S3 need the root certificates.
RUN apt-get update && apt-get install --yes --no-install-recommends ca-certificates && rm -rf /var/lib/apt/lists/*
# A new volume takes its owner from the folder on which it is mounted.
RUN useradd --system --no-create-home onetrip && install -d -m 700 -o onetrip /etc/onetrip /var/lib/onetrip
COPY --from=build /source/target/release/onetrip /usr/local/bin/
USER onetrip
# The Redis port, the HTTP port and the peer port.
EXPOSE 7001 8001 9001 9001/udp
ENTRYPOINT ["onetrip"]
CMD ["serve", "--config", "/etc/onetrip/onetrip.toml"]
