//! The HTTP port of a proxy: `/metrics`, `/healthz` and `/readyz`.

use std::fmt;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use hyper::StatusCode;
use nix::sys::resource::{UsageWho, getrusage};
use nix::sys::time::TimeValLike;
use onetrip_proxy::Proxy;
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, NoLabelSet, text};
use prometheus_client::metrics::MetricType;
use prometheus_client::registry::Registry;
use tokio::net::TcpListener;

use super::{OPEN_METRICS, Page, TEXT, serve_pages};

pub fn serve_proxy(listener: TcpListener, proxy: Arc<Proxy>) {
    serve_pages(listener, move |path| std::future::ready(page(&proxy, &path)));
}

fn page(proxy: &Arc<Proxy>, path: &str) -> Page {
    let unavailable = |why: &'static str| (StatusCode::SERVICE_UNAVAILABLE, TEXT, why.into());
    match path {
        "/readyz" if proxy.is_stopping() => unavailable("it is stopping\n"),
        "/readyz" if !proxy.cluster.view().is_usable() => unavailable("no node answers\n"),
        "/healthz" | "/readyz" => (StatusCode::OK, TEXT, "ok\n".into()),
        "/metrics" => {
            let (mut registry, mut page) = (Registry::with_prefix("onetrip_proxy"), String::new());
            registry.register_collector(Box::new(Reading::of(proxy)));
            text::encode(&mut page, &registry).expect("writing to memory cannot fail");
            (StatusCode::OK, OPEN_METRICS, page.into())
        }
        _ => (StatusCode::NOT_FOUND, TEXT, "try /metrics, /healthz or /readyz\n".into()),
    }
}

/// Each metric's name, its help and its value.
#[derive(Debug)]
struct Reading {
    counters: Vec<(&'static str, &'static str, f64)>,
    gauges: Vec<(&'static str, &'static str, usize)>,
}

impl Reading {
    fn of(proxy: &Proxy) -> Reading {
        let (own, sends) = (&proxy.counts, proxy.cluster.counts());
        let counters = [
            ("commands", "Commands that clients have sent.", &own.commands),
            ("batches", "Batches that were sent to the nodes.", &sends.batches),
            ("repeats", "Sends of a batch that had failed.", &sends.repeats),
            ("far_sends", "Sends to a node in another region.", &sends.far_sends),
            ("unknown", "Commands that were given up with UNKNOWN.", &sends.unknown),
            ("refused", "Commands that were given up, and were not applied.", &sends.refused),
            (
                "refused_resends",
                "Writes like one that a client had hung up on.",
                &own.refused_resends,
            ),
            (
                "dropped_connections",
                "Clients refused or closed for lack of room.",
                &own.dropped_connections,
            ),
            ("dials", "Connections that were opened to nodes.", &sends.dials),
        ];
        let mut counters =
            Vec::from(counters.map(|(name, help, it)| (name, help, it.load(Relaxed) as f64)));
        if let Ok(usage) = getrusage(UsageWho::RUSAGE_SELF) {
            let seconds = (usage.user_time() + usage.system_time()).num_microseconds() as f64 / 1e6;
            counters.push(("cpu_seconds", "The processor time that it has used.", seconds));
        }
        let [near, far] = proxy.cluster.view().count_well();
        let gauges = vec![
            ("connections", "Clients that are connected.", own.connections.load(Relaxed)),
            ("buffer_bytes", "What their buffers take.", own.buffer_bytes.load(Relaxed)),
            ("near_nodes", "The nodes of its region that are well.", near),
            ("far_nodes", "Those that it knows in other regions, and that are well.", far),
        ];
        Reading { counters, gauges }
    }
}

impl Collector for Reading {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        for (name, help, value) in &self.counters {
            let mut metric = encoder.encode_descriptor(name, help, None, MetricType::Counter)?;
            metric.encode_counter::<NoLabelSet, _, u64>(value, None)?;
        }
        for (name, help, value) in &self.gauges {
            let mut metric = encoder.encode_descriptor(name, help, None, MetricType::Gauge)?;
            metric.encode_gauge(&(*value as i64))?;
        }
        Ok(())
    }
}
