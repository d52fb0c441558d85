# docker build -t forkline .
# docker run --stop-timeout 120 -v /etc/forkline:/etc/forkline:ro -v forkline:/var/lib/forkline forkline
FROM maven:3-eclipse-temurin-25 AS build
WORKDIR /src
COPY . .
RUN mkdir /opt/forkline && tar -xzf "$(bin/release --untrained)" -C /opt/forkline --strip-components=1

FROM eclipse-temurin:25-jre
COPY --from=build /opt/forkline /opt/forkline
# The nodes' caches suit only the JRE that made them. Nodes also run without.
RUN /opt/forkline/bin/forkline train || true
RUN /opt/forkline/bin/forkline --version && useradd --system --uid 10001 forkline && install -d -o forkline /var/lib/forkline
ENV PATH=/opt/forkline/bin:$PATH
USER 10001
VOLUME /var/lib/forkline
# The API, links between nodes, and replication.
EXPOSE 7400 7401 7402
ENTRYPOINT ["forkline"]
CMD ["node", "/etc/forkline/node.yaml"]
