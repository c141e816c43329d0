# From the repository's root: docker build -f deploy/Dockerfile -t tidelock .
FROM debian:12-slim AS build
RUN apt-get update && apt-get install -y --no-install-recommends git make
WORKDIR /source
COPY . .
RUN make deb

FROM debian:12-slim
COPY --from=build /source/build/tidelock.deb /tmp/
# An id that changed with the image would move every disk away from its home.
RUN apt-get update && apt-get install -y --no-install-recommends /tmp/tidelock.deb && \
    rm -rf /tmp/tidelock.deb /var/lib/apt/lists/* /etc/machine-id
USER 65532:65532
ENTRYPOINT ["tidelock"]
