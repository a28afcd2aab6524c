# From the top of a checkout: docker build --file deploy/Dockerfile --tag baton .

FROM rust:1.95-bookworm AS build
WORKDIR /source
COPY . .
RUN cargo build --profile dist --locked --package batondb && strip --strip-debug target/dist/baton

FROM gcr.io/distroless/cc-debian12:nonroot
COPY --from=build /source/target/dist/baton /usr/local/bin/baton
# Kubernetes can tell that a user is not root only by its number.
USER 65532:65532
ENTRYPOINT ["baton"]
