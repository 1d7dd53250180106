//! The read-only HTTP port.
//!
//! ```text
//! /             a live page of the whole cluster
//! /status.json  what the page shows; `onetrip status --json`, but without the names of keys
//! /metrics      this node, for Prometheus
//! /healthz      200 while the process works at all
//! /readyz       200 while this node should be sent clients
//! ```

mod metrics;

use std::convert::Infallible;
use std::io;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use bytes::Bytes;
use http_body_util::Full;
use hyper::header::{CACHE_CONTROL, CONTENT_TYPE};
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Method, Response, StatusCode};
use hyper_util::rt::TokioIo;
use onetrip_protocol::ids::{Regions, majority};
use onetrip_protocol::node::Phase;
use tokio::net::TcpListener;
use tokio::sync::{Mutex, Semaphore};

use crate::admin::ClusterStatus;
use crate::serve::Server;

const MOST_CONNECTIONS: usize = 256;
const CONNECTION_LIFE: Duration = Duration::from_secs(10);
/// However many pages are open, the cluster is polled no more often than this.
const STATUS_LIFE: Duration = Duration::from_millis(500);
const TEXT: &str = "text/plain; charset=utf-8";
const OPEN_METRICS: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

pub struct Site {
    /// Empty while a new node waits to be let in, which may be for hours: probes must be answered meanwhile.
    server: OnceLock<Arc<Server>>,
    why_no_server: &'static str,
    status: Mutex<Option<(Instant, Bytes)>>,
}

/// Runs on the caller's runtime, away from the threads that carry writes.
pub fn serve(listener: std::net::TcpListener, why_no_server: &'static str) -> io::Result<Arc<Site>> {
    let listener = TcpListener::from_std(listener)?;
    let site = Arc::new(Site { server: OnceLock::new(), why_no_server, status: Mutex::default() });
    let handle = site.clone();
    let slots = Arc::new(Semaphore::new(MOST_CONNECTIONS));
    tokio::spawn(async move {
        loop {
            let slot = slots.clone().acquire_owned().await;
            let (socket, _) = onetrip_transport::accept_next(&listener).await;
            let Ok(socket) = tokio::net::TcpStream::from_std(socket) else { continue };
            let site = site.clone();
            tokio::spawn(async move {
                let service = service_fn(|request: hyper::Request<_>| {
                    let site = &site;
                    async move { Ok::<_, Infallible>(site.answer(request.method(), request.uri().path()).await) }
                });
                let connection =
                    http1::Builder::new().keep_alive(false).serve_connection(TokioIo::new(socket), service);
                let _ = tokio::time::timeout(CONNECTION_LIFE, connection).await;
                drop(slot);
            });
        }
    });
    Ok(handle)
}

impl Site {
    pub fn show(&self, server: Arc<Server>) {
        self.server.get_or_init(|| server);
    }

    async fn answer(&self, method: &Method, path: &str) -> Response<Full<Bytes>> {
        let unavailable = |why: String| (StatusCode::SERVICE_UNAVAILABLE, TEXT, format!("{why}\n").into());
        let (code, kind, body): (_, _, Bytes) = match (path, self.server.get()) {
            _ if method != Method::GET && method != Method::HEAD => {
                (StatusCode::METHOD_NOT_ALLOWED, TEXT, "this port is read-only\n".into())
            }
            ("/healthz", _) => (StatusCode::OK, TEXT, "ok\n".into()),
            (_, None) => unavailable(format!("starting: {}", self.why_no_server)),
            ("/", _) => (StatusCode::OK, "text/html; charset=utf-8", include_str!("page.html").into()),
            ("/status.json", Some(server)) => match self.status(server).await {
                Ok(json) => (StatusCode::OK, "application/json", json),
                Err(error) => unavailable(error.to_string()),
            },
            ("/metrics", Some(server)) => (StatusCode::OK, OPEN_METRICS, metrics::render(server).into()),
            ("/readyz", Some(server)) => {
                why_not_ready(server).map_or((StatusCode::OK, TEXT, "ready\n".into()), unavailable)
            }
            _ => (StatusCode::NOT_FOUND, TEXT, "try /, /metrics, /healthz or /readyz\n".into()),
        };
        let response =
            Response::builder().status(code).header(CONTENT_TYPE, kind).header(CACHE_CONTROL, "no-store");
        response.body(body.into()).expect("the headers are valid")
    }

    async fn status(&self, server: &Server) -> anyhow::Result<Bytes> {
        let mut cached = self.status.lock().await;
        if let Some((_, json)) = cached.as_ref().filter(|(made, _)| made.elapsed() < STATUS_LIFE) {
            return Ok(json.clone());
        }
        let mut status = ClusterStatus::gather(server).await?;
        // This port asks for no password, and keys may name players.
        status.shards.iter_mut().filter_map(|shard| shard.hot_key.as_mut()).for_each(String::clear);
        Ok(cached.insert((Instant::now(), serde_json::to_vec(&status)?.into())).1.clone())
    }
}

fn why_not_ready(server: &Server) -> Option<String> {
    let outlook = server.outlook();
    let Some(map) = outlook.map.as_ref().filter(|_| outlook.phase == Phase::Running) else {
        return Some(format!("starting: {}", outlook.waiting_for.as_deref().unwrap_or("opening the disk")));
    };
    if outlook.leaving.contains(&server.id) {
        return Some("stopping".into());
    }
    let reached: Regions =
        outlook.up.iter().filter_map(|&node| map.node(node)).map(|node| node.region).collect();
    if reached.len() < majority(map.regions.len()) {
        return Some(format!("only {} of {} regions can be reached", reached.len(), map.regions.len()));
    }
    // One shard between leaders must not take every node out of its load balancer at once.
    let replicas = server.shards.statuses();
    let is_led = replicas.iter().any(|replica| replica.status.leader.is_some());
    let has_shards = map.shards_of(server.id).next().is_some();
    (has_shards && !is_led).then(|| "none of this node's shards has a leader".into())
}
