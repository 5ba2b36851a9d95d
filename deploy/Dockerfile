# The image of a node, a gateway, the notifier and the `sorrel cluster` commands. From the repository's root:
#   docker build --file deploy/Dockerfile --tag sorrel:0.5.0 .
# It passes hadolint, but has not been built: the project's CI has no container engine.
FROM rust:1.95-bookworm AS build
WORKDIR /source
COPY . .
RUN CARGO_PROFILE_RELEASE_STRIP=true cargo build --release --locked --package sorrel

FROM debian:bookworm-slim
# The notifier verifies the push services with them.
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
COPY --from=build /source/target/release/sorrel /usr/local/bin/
USER 65532:65532
ENTRYPOINT ["sorrel"]
