//! SIGHUP, which makes a node read its certificates again.

use onetrip_transport::NodeTls;
use tokio::signal::unix::Signal;

/// Connections that are open go on as they are. New ones use the new certificates.
pub async fn reload_at_each(mut hangups: Signal, tls: Option<NodeTls>) {
    while hangups.recv().await.is_some() {
        match tls.as_ref().map(NodeTls::reload) {
            Some(Ok(())) => {
                tracing::info!(
                    "SIGHUP: reloaded the certificates; the config is read only at a start"
                )
            }
            Some(Err(error)) => tracing::error!(
                "SIGHUP: {error}. The certificates from before stay in use; correct the files, and \
                 send the signal again"
            ),
            None => tracing::info!(
                "SIGHUP: there are no certificates to reload, and the config is read only at a start"
            ),
        }
    }
}
