//! The read-only HTTP port.
//!
//! ```text
//! /             a live page of the whole cluster
//! /status.json  what the page shows; `onetrip status --json`, but without the names of keys
//! /top.json     the same for `onetrip top --json`
//! /metrics      this node, for Prometheus
//! /healthz      200 while the process works at all
//! /readyz       200 while this node should be sent clients
//! ```

mod memory;
mod metrics;
mod proxy;

use std::convert::Infallible;
use std::io;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use bytes::Bytes;
use http_body_util::Full;
use hyper::header::{ALLOW, CACHE_CONTROL, CONTENT_TYPE};
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Method, Response, StatusCode};
use hyper_util::rt::TokioIo;
use onetrip_commands::restore::RESTORING;
use onetrip_protocol::health::{Condition, STALLED_AFTER_US};
use onetrip_protocol::ids::majority;
use onetrip_protocol::node::Phase;
use onetrip_transport::{SocketLimits, Unauthenticated};
use tokio::net::TcpListener;
use tokio::sync::Mutex;

pub use self::proxy::serve_proxy;
use crate::admin::{ClusterStatus, Top};
use crate::feed::Feed;
use crate::node::{NodeState, Server};

const REQUEST_BYTES: usize = 32 << 10;
const CONNECTION_LIFE: Duration = Duration::from_secs(10);
/// However many pages are open, the cluster is polled no more often than this.
const STATUS_LIFE: Duration = Duration::from_millis(500);
const TOP_LIFE: Duration = Duration::from_secs(2);
const TEXT: &str = "text/plain; charset=utf-8";
const OPEN_METRICS: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

pub struct Site {
    /// Empty while a new node waits to be let in, which may be for hours: probes must be answered
    /// meanwhile.
    server: OnceLock<(Arc<Server>, Arc<Feed>)>,
    why_no_server: &'static str,
    status: Cached,
    top: Cached,
}

/// Some JSON, and when it was made.
#[derive(Default)]
struct Cached(Mutex<Option<(Instant, Bytes)>>);

impl Cached {
    async fn get<T: serde::Serialize>(
        &self,
        life: Duration,
        make: impl Future<Output = anyhow::Result<T>>,
    ) -> anyhow::Result<Bytes> {
        let mut cached = self.0.lock().await;
        if let Some((_, json)) = cached.as_ref().filter(|(made, _)| made.elapsed() < life) {
            return Ok(json.clone());
        }
        let json = serde_json::to_vec(&make.await?)?.into();
        Ok(cached.insert((Instant::now(), json)).1.clone())
    }
}

/// Runs on the caller's runtime, away from the threads that carry writes.
pub fn serve(
    listener: std::net::TcpListener,
    why_no_server: &'static str,
) -> io::Result<Arc<Site>> {
    let listener = TcpListener::from_std(listener)?;
    let site = Arc::new(Site {
        server: OnceLock::new(),
        why_no_server,
        status: Cached::default(),
        top: Cached::default(),
    });
    let handle = site.clone();
    serve_pages(listener, move |path| {
        let site = site.clone();
        async move { site.page(&path).await }
    });
    Ok(handle)
}

/// Its status, its content type and its body.
type Page = (StatusCode, &'static str, Bytes);

/// `page` gives what is at a path.
fn serve_pages<F: Future<Output = Page> + Send>(
    listener: TcpListener,
    page: impl Fn(String) -> F + Clone + Send + Sync + 'static,
) {
    // Nobody logs in here, so every connection stays unauthenticated.
    let unauthenticated = Unauthenticated::new("HTTP", SocketLimits::of_this_process().http);
    tokio::spawn(async move {
        loop {
            let (socket, address) = onetrip_transport::accept_next(&listener).await;
            let mut permit = unauthenticated.admit(address.ip()).await;
            let Ok(socket) = tokio::net::TcpStream::from_std(socket) else { continue };
            let page = page.clone();
            tokio::spawn(async move {
                let service = service_fn(|request: hyper::Request<_>| {
                    // HAProxy's checks use OPTIONS, unless they are told otherwise.
                    let is_read =
                        [Method::GET, Method::HEAD, Method::OPTIONS].contains(request.method());
                    respond(is_read.then(|| page(request.uri().path().into())))
                });
                let connection = http1::Builder::new()
                    .keep_alive(false)
                    // A probe may close its side as soon as it has asked.
                    .half_close(true)
                    .max_buf_size(REQUEST_BYTES)
                    .serve_connection(TokioIo::new(socket), service);
                permit.unless_evicted(tokio::time::timeout(CONNECTION_LIFE, connection)).await;
            });
        }
    });
}

async fn respond(
    page: Option<impl Future<Output = Page>>,
) -> Result<Response<Full<Bytes>>, Infallible> {
    let (code, kind, body) = match page {
        Some(page) => page.await,
        None => (StatusCode::METHOD_NOT_ALLOWED, TEXT, "this port is read-only\n".into()),
    };
    let response = Response::builder()
        .status(code)
        .header(ALLOW, "GET, HEAD, OPTIONS")
        .header(CONTENT_TYPE, kind)
        .header(CACHE_CONTROL, "no-store");
    Ok(response.body(body.into()).expect("the headers are valid"))
}

impl Site {
    pub fn show(&self, server: Arc<Server>, feed: Arc<Feed>) {
        self.server.get_or_init(|| (server, feed));
    }

    async fn page(&self, path: &str) -> Page {
        let unavailable =
            |why: String| (StatusCode::SERVICE_UNAVAILABLE, TEXT, format!("{why}\n").into());
        let json = |made: anyhow::Result<Bytes>| match made {
            Ok(json) => (StatusCode::OK, "application/json", json),
            Err(error) => unavailable(error.to_string()),
        };
        match (path, self.server.get()) {
            ("/healthz", _) => (StatusCode::OK, TEXT, "ok\n".into()),
            (_, None) => unavailable(format!("starting: {}", self.why_no_server)),
            ("/", _) => {
                (StatusCode::OK, "text/html; charset=utf-8", include_str!("page.html").into())
            }
            ("/status.json", Some((server, _))) => {
                json(self.status.get(STATUS_LIFE, status(server)).await)
            }
            ("/top.json", Some((server, _))) => json(
                self.top.get(TOP_LIFE, async { Ok(Top::gather_without_names(server).await) }).await,
            ),
            ("/metrics", Some((server, feed))) => {
                let is_closed = server.is_restoring().await == Some(true);
                (StatusCode::OK, OPEN_METRICS, metrics::render(server, feed, is_closed).into())
            }
            ("/readyz", Some((server, _))) => why_not_ready(server)
                .await
                .map_or((StatusCode::OK, TEXT, "ready\n".into()), unavailable),
            _ => (StatusCode::NOT_FOUND, TEXT, "try /, /metrics, /healthz or /readyz\n".into()),
        }
    }
}

async fn status(server: &Server) -> anyhow::Result<ClusterStatus> {
    let mut status = ClusterStatus::gather(server).await?;
    // This port asks for no password, and keys may name players.
    status.shards.iter_mut().filter_map(|shard| shard.hot_key.as_mut()).for_each(String::clear);
    Ok(status)
}

async fn why_not_ready(server: &Server) -> Option<String> {
    let node_state = server.node_state();
    let Some(map) = node_state.map.as_ref().filter(|_| node_state.phase == Phase::Running) else {
        return Some(format!(
            "starting: {}",
            node_state.waiting_for.as_deref().unwrap_or("opening the disk")
        ));
    };
    if node_state.health.condition(server.id) == Condition::Leaving {
        return Some("stopping".into());
    }
    if server.shards.clock().error_ms().is_none() {
        return Some("the date is unknown: too few nodes answer, or their clocks disagree".into());
    }
    // Measured afresh too, since the thread that publishes the node state may be what is stuck.
    if !node_state.health.can_work(server.id) || server.vitals().stuck_us >= STALLED_AFTER_US {
        return Some("stalled: the disk or a worker is stuck".into());
    }
    let NodeState { up, health, .. } = &*node_state;
    let reached =
        up.iter().filter(|&&node| health.reaches(server.id, node) && health.can_work(node));
    let reached = map.seats_of(reached.copied());
    if reached.len() < majority(map.copies()) {
        return Some(format!(
            "only {} of {} regions can be reached and are not stalled",
            reached.len(),
            map.copies()
        ));
    }
    // One shard between leaders must not take every node out of its load balancer at once.
    let replicas = server.shards.statuses();
    let is_led = replicas.iter().any(|replica| replica.status.leader.is_some());
    let has_shards = map.shards_of(server.id).next().is_some();
    let why =
        node_state.waiting_for.as_deref().unwrap_or("none of this node's shards has a leader");
    if has_shards && !is_led {
        return Some(why.into());
    }
    match server.is_cluster_restoring().await {
        Some(true) => Some(RESTORING.into()),
        Some(false) => (node_state.is_too_slow_for_clients)
            .then(|| "slow: other nodes of this region answer sooner".into()),
        None => Some("stalled: the store does not answer".into()),
    }
}
