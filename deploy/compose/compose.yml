# Three regions of one node each, on one machine, with Prometheus and Grafana. It is for development: the
# regions share a disk, and there is no TLS, so ports are published on 127.0.0.1 only.
# "With Docker" in docs/deploying.md has the commands.

x-onetrip: &onetrip
  image: onetrip
  build: ../..

x-node: &node
  <<: *onetrip
  restart: on-failure
  # SIGTERM hands off leaderships and flushes the store.
  stop_grace_period: 60s
  # A node takes half of its container's memory as its budget.
  mem_limit: 2g
  ulimits:
    nofile: 65536
  depends_on:
    init:
      condition: service_completed_successfully

services:
  # Writes the configs and passwords, unless they are there already.
  init:
    <<: *onetrip
    entrypoint: [sh, -c]
    command:
      - test -e /etc/onetrip/plan.toml ||
        onetrip init --dir /etc/onetrip --no-tls --shards 8 --node us-east=us-east --node eu=eu --node asia=asia
    volumes: ["config:/etc/onetrip"]

  us-east:
    <<: *node
    command: [serve, --config, /etc/onetrip/us-east-1/onetrip.toml]
    volumes: ["config:/etc/onetrip:ro", "us-east:/var/lib/onetrip"]
    ports: ["127.0.0.1:7001:7001", "127.0.0.1:8001:8001"]

  eu:
    <<: *node
    command: [serve, --config, /etc/onetrip/eu-1/onetrip.toml]
    volumes: ["config:/etc/onetrip:ro", "eu:/var/lib/onetrip"]
    ports: ["127.0.0.1:7002:7001", "127.0.0.1:8002:8001"]

  asia:
    <<: *node
    command: [serve, --config, /etc/onetrip/asia-1/onetrip.toml]
    volumes: ["config:/etc/onetrip:ro", "asia:/var/lib/onetrip"]
    ports: ["127.0.0.1:7003:7001", "127.0.0.1:8003:8001"]

  # The operator's tool. It never starts by itself, since only a person may decide to create a cluster.
  admin:
    <<: *onetrip
    profiles: [admin]
    command: [status]
    environment:
      ONETRIP_AT: us-east:7001,eu:7001,asia:7001
      ONETRIP_USER: admin
      ONETRIP_PASSWORD_FILE: /etc/onetrip/admin.password
    volumes: ["config:/etc/onetrip:ro"]

  prometheus:
    image: prom/prometheus:v2.53.0
    profiles: [monitoring]
    volumes: ["./prometheus.yml:/etc/prometheus/prometheus.yml:ro", "../alerts.yml:/etc/prometheus/alerts.yml:ro"]
    ports: ["127.0.0.1:9090:9090"]

  grafana:
    image: grafana/grafana:11.1.0
    profiles: [monitoring]
    environment:
      GF_AUTH_ANONYMOUS_ENABLED: "true"
      GF_DASHBOARDS_DEFAULT_HOME_DASHBOARD_PATH: /dashboards/onetrip.json
    volumes:
      - ./datasource.yml:/etc/grafana/provisioning/datasources/prometheus.yml:ro
      - ../grafana:/dashboards:ro
    ports: ["127.0.0.1:3000:3000"]

volumes:
  config:
  us-east:
  eu:
  asia:
