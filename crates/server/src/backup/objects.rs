//! The files of a backup's folder, on a disk or in S3. Every request to either is made here.
//!
//! S3 fails now and then, loses replies, and may be behind a slow link. So each request can be
//! repeated, and none is given up merely for being slow.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU8, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use bytes::{Bytes, BytesMut};
use futures_util::{StreamExt, TryStreamExt, stream};
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey};
use object_store::local::LocalFileSystem;
use object_store::prefix::PrefixStore;
use object_store::{
    BackoffConfig, ClientConfigKey, Error, ObjectMeta, ObjectStore, ObjectStoreExt, PutMode,
    RetryConfig, RetryError,
};
use tokio::runtime::Runtime;
use tokio::sync::Semaphore;

/// More would only share the same link.
pub const REQUESTS_AT_ONCE: usize = 32;
/// The root of a file system has this, and only the superuser may read it.
const FOREIGN_FOLDER: &str = "lost+found";
/// Once S3 has served any request, each is repeated for this long after its first failure.
const KEEP_TRYING: Duration = Duration::from_secs(60);
/// Every request is tried this often, however long each try takes.
const LEAST_TRIES: u32 = 4;
const RETRY_AFTER: Duration = Duration::from_millis(500);
/// A first try is given up after this long without a sign of life. Each repeat waits twice as long.
const SILENCE: Duration = Duration::from_secs(15);
/// An upload gives no such sign, so it also gets the time that it would take at this rate.
const UPLOAD_BYTES_PER_S: u64 = 64 << 10;

/// Its methods block, and many threads may call them at once.
pub struct Objects {
    store: Box<dyn ObjectStore>,
    /// `None` for S3.
    on_disk: Option<PathBuf>,
    /// Until S3 has served a request, a failure most likely means a wrong name or key. And until it
    /// has served one with some [`Right`], a refusal most likely means that the key lacks it.
    served_rights: AtomicU8,
    turns: Semaphore,
    runtime: Runtime,
}

/// What a request needs its key to allow. Each is a bit.
#[derive(Clone, Copy)]
enum Right {
    Read = 1,
    Write = 2,
    Delete = 4,
}

/// No repeat would help, of the request or of the command.
#[derive(Debug)]
pub struct NoConditionalWrites;

impl std::fmt::Display for NoConditionalWrites {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        f.write_str(
            "this service lacks conditional writes (`If-None-Match`), which keep two backups from \
             overwriting each other; use one that has them, or back up to a folder and copy that",
        )
    }
}

fn is_outage(error: &Error) -> bool {
    matches!(error, Error::Generic { .. }) && !is_not_implemented(error)
}

/// It too may pass, as when a signature has grown old on its way, or a key is being renewed.
fn is_refusal(error: &Error) -> bool {
    matches!(error, Error::PermissionDenied { .. } | Error::Unauthenticated { .. })
}

fn is_not_implemented(error: &Error) -> bool {
    let Error::Generic { source, .. } = error else {
        return matches!(error, Error::NotImplemented { .. });
    };
    source.downcast_ref::<RetryError>().is_some_and(|reply| {
        reply.status().is_some_and(|status| status.as_u16() == 501)
            || reply.body().is_some_and(|body| body.contains("<Code>NotImplemented</Code>"))
    })
}

/// How long one try of a request waits.
#[derive(Clone, Copy)]
struct Patience {
    factor: u32,
}

impl Patience {
    async fn wait<T>(self, step: impl Future<Output = Result<T, Error>>) -> Result<T, Error> {
        self.wait_for_upload(0, step).await
    }

    async fn wait_for_upload<T>(
        self,
        bytes: usize,
        step: impl Future<Output = Result<T, Error>>,
    ) -> Result<T, Error> {
        let time = SILENCE + Duration::from_secs(bytes as u64 / UPLOAD_BYTES_PER_S);
        let outcome = tokio::time::timeout(time.saturating_mul(self.factor), step).await;
        outcome.map_err(|_| Error::Generic { store: "S3", source: "it does not answer".into() })?
    }
}

/// The scheme and the rest, if the path is a URL.
pub fn as_url(path: &Path) -> Option<(&str, &str)> {
    path.to_str()?.split_once("://").filter(|(scheme, _)| !scheme.contains('/'))
}

fn open_s3(bucket_and_prefix: &str) -> Result<impl ObjectStore + use<>> {
    let (bucket, prefix) = bucket_and_prefix.split_once('/').unwrap_or((bucket_and_prefix, ""));
    let is_allowed = |letter: char| letter.is_ascii_alphanumeric() || "-._".contains(letter);
    ensure!(
        !bucket.is_empty() && bucket.chars().all(is_allowed),
        "that is no bucket's name; write s3://BUCKET/PREFIX/"
    );
    #[allow(deprecated, reason = "the links use ring too")]
    let _ = rustls::crypto::ring::default_provider().install_default();
    let s3 = AmazonS3Builder::from_env()
        .with_bucket_name(bucket)
        // Plain HTTP is used only if the operator's endpoint says so.
        .with_allow_http(true)
        // `Patience` takes the place of this limit on a whole request.
        .with_config(AmazonS3ConfigKey::Client(ClientConfigKey::Timeout), "1day")
        // Its own pauses would grow to 15 s, which is long after an outage has ended.
        .with_retry(RetryConfig {
            backoff: BackoffConfig { max_backoff: RETRY_AFTER, ..BackoffConfig::default() },
            ..RetryConfig::default()
        });
    Ok(PrefixStore::new(s3.build()?, object_store::path::Path::parse(prefix)?))
}

impl Objects {
    pub fn open(path: &Path) -> Result<Objects> {
        let (store, on_disk): (Box<dyn ObjectStore>, _) = match as_url(path) {
            None => {
                let path = path.canonicalize()?;
                (Box::new(LocalFileSystem::new_with_prefix(&path)?.with_fsync(true)), Some(path))
            }
            Some(("s3", rest)) => (Box::new(open_s3(rest)?), None),
            Some((scheme, _)) => bail!("{scheme}:// is not supported; use a path or s3://"),
        };
        Objects::new(store, on_disk)
    }

    pub fn is_on_disk(&self) -> bool {
        self.on_disk.is_some()
    }

    fn new(store: Box<dyn ObjectStore>, on_disk: Option<PathBuf>) -> Result<Objects> {
        let (served_rights, turns) = (0.into(), Semaphore::new(REQUESTS_AT_ONCE));
        Ok(Objects { store, on_disk, served_rights, turns, runtime: Runtime::new()? })
    }

    /// Whether `error` is a failure of S3 that may pass. An outage may if S3 has served anything
    /// before, and a refusal if it has taken a write.
    pub fn may_recover_from(&self, error: &anyhow::Error) -> bool {
        let served = self.served_rights.load(Relaxed);
        error.downcast_ref().is_some_and(|error| {
            is_outage(error) && served != 0 || is_refusal(error) && served & Right::Write as u8 != 0
        })
    }

    /// A disk's requests are made once, and take as long as they take.
    fn ask<T>(
        &self,
        right: Right,
        request: impl AsyncFn(Patience) -> Result<T, Error>,
    ) -> Result<T, Error> {
        self.runtime.block_on(async {
            let _turn = self.turns.acquire().await.expect("it is never closed");
            if self.on_disk.is_some() {
                return request(Patience { factor: u32::MAX }).await;
            }
            let (mut tries, mut failed_at) = (0, None);
            loop {
                let outcome = request(Patience { factor: 1 << tries.min(LEAST_TRIES) }).await;
                tries += 1;
                let is_early = failed_at.get_or_insert_with(Instant::now).elapsed() < KEEP_TRYING;
                let served = self.served_rights.load(Relaxed);
                let is_passing = match &outcome {
                    Ok(_) => {
                        self.served_rights.fetch_or(right as u8, Relaxed);
                        return outcome;
                    }
                    Err(error) if is_outage(error) => served != 0,
                    Err(error) if is_refusal(error) => served & right as u8 != 0,
                    Err(_) => return outcome,
                };
                if tries >= LEAST_TRIES && !(is_passing && is_early) {
                    return outcome;
                }
                tokio::time::sleep(RETRY_AFTER).await;
            }
        })
    }

    /// `None` if there is no such file.
    pub fn get(&self, name: &str) -> Result<Option<Bytes>> {
        let read = self.ask(Right::Read, async |patience| {
            let found = patience.wait(self.store.get(&name.into())).await?;
            if self.on_disk.is_some() {
                return found.bytes().await;
            }
            let (mut pieces, mut bytes) = (found.into_stream(), BytesMut::new());
            while let Some(piece) = patience.wait(pieces.try_next()).await? {
                bytes.extend_from_slice(&piece);
            }
            Ok(bytes.freeze())
        });
        match read {
            Err(Error::NotFound { .. }) => Ok(None),
            read => Ok(Some(read?)),
        }
    }

    /// If the name is taken by these very bytes, that is the work of a try whose reply was lost.
    pub fn put(&self, name: &str, bytes: Bytes, mode: PutMode) -> Result<()> {
        let path = name.into();
        let put = self.ask(Right::Write, async |patience| {
            let put = self.store.put_opts(&path, bytes.clone().into(), mode.clone().into());
            patience.wait_for_upload(bytes.len(), put).await
        });
        match put {
            Err(Error::AlreadyExists { .. }) if self.get(name)?.as_ref() == Some(&bytes) => Ok(()),
            Err(error) if mode == PutMode::Create && is_not_implemented(&error) => {
                Err(anyhow::Error::new(error).context(NoConditionalWrites))
            }
            put => Ok(put.map(drop)?),
        }
    }

    /// S3's console makes a folder by storing an empty object under the folder's own name.
    pub fn is_empty(&self) -> Result<bool> {
        let listed =
            self.ask(Right::Read, async |it| it.wait(self.store.list_with_delimiter(None)).await)?;
        let is_the_folder = |file: &ObjectMeta| file.size == 0 && file.location.as_ref().is_empty();
        Ok(listed.objects.iter().all(is_the_folder)
            && listed.common_prefixes.iter().all(|name| name.as_ref() == FOREIGN_FOLDER))
    }

    /// Of all the files under `prefix`, by name.
    pub fn lengths(&self, prefix: &str) -> Result<BTreeMap<String, u64>> {
        Ok(self.ask(Right::Read, async |patience| {
            let (mut files, mut lengths) = (self.store.list(Some(&prefix.into())), BTreeMap::new());
            while let Some(file) = patience.wait(files.try_next()).await? {
                lengths.insert(file.location.to_string(), file.size);
            }
            Ok(lengths)
        })?)
    }

    pub fn delete(&self, names: Vec<String>) -> Result<()> {
        Ok(self.ask(Right::Delete, async |patience| {
            let names = stream::iter(names.clone()).map(|name| Ok(name.into()));
            let mut deleted = self.store.delete_stream(names.boxed());
            while patience.wait(deleted.try_next()).await?.is_some() {}
            Ok(())
        })?)
    }

    /// On a disk, a file is written as `NAME#1` and then renamed, and no listing shows such drafts.
    /// This deletes those of, or under, these top-level `names`. None may be being written.
    pub fn delete_drafts(&self, names: &[&str]) -> Result<()> {
        let Some(root) = &self.on_disk else { return Ok(()) };
        let mut paths = Vec::new();
        for entry in root.read_dir()? {
            let name = entry?.file_name().to_string_lossy().into_owned();
            if names.contains(&name.rsplit_once('#').map_or(&name[..], |(start, _)| start)) {
                paths.push(root.join(name));
            }
        }
        while let Some(path) = paths.pop() {
            let name = path.file_name().unwrap_or_default().to_string_lossy();
            if path.symlink_metadata().is_ok_and(|it| it.is_dir()) {
                path.read_dir()?.try_for_each(|entry| entry.map(|it| paths.push(it.path())))?;
            } else if name.rsplit_once('#').is_some_and(|(_, end)| end.parse::<u64>().is_ok()) {
                std::fs::remove_file(&path)?;
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader, Write};
    use std::net::TcpListener;
    use std::sync::mpsc;

    use super::*;

    /// An S3 that answers uploads of empty files with these statuses, and tells of each.
    fn answering(statuses: Vec<u16>) -> (Objects, mpsc::Receiver<u16>) {
        let (listener, (tell, answered)) =
            (TcpListener::bind("127.0.0.1:0").unwrap(), mpsc::channel());
        #[allow(deprecated, reason = "as above")]
        let _ = rustls::crypto::ring::default_provider().install_default();
        let s3 = AmazonS3Builder::new()
            .with_endpoint(format!("http://{}", listener.local_addr().unwrap()))
            .with_allow_http(true)
            .with_bucket_name("games")
            .with_skip_signature(true)
            .with_access_key_id("none")
            .with_secret_access_key("none");
        std::thread::spawn(move || {
            for (status, mut tcp) in statuses.into_iter().zip(listener.incoming().flatten()) {
                BufReader::new(&tcp).lines().find(|line| line.as_ref().unwrap().is_empty());
                tell.send(status).unwrap();
                let rest = "etag: 1\r\ncontent-length: 0\r\nconnection: close\r\n\r\n";
                write!(tcp, "HTTP/1.1 {status} So\r\n{rest}").unwrap();
            }
        });
        (Objects::new(Box::new(s3.build().unwrap()), None).unwrap(), answered)
    }

    #[test]
    fn a_refusal_is_repeated_for_long_only_once_the_key_has_shown_its_right() {
        let statuses = [&[403; 4][..], &[403, 200], &[403; 4], &[401, 200]].concat();
        let (s3, answered) = answering(statuses);
        let put = || s3.put("part", Bytes::new(), PutMode::Overwrite);
        let refusal = put().unwrap_err();
        assert!(answered.try_iter().count() == 4 && !s3.may_recover_from(&refusal));
        put().unwrap();
        put().unwrap();
        assert!(answered.try_iter().count() == 8 && s3.may_recover_from(&refusal));
    }

    #[test]
    fn a_service_without_conditional_writes_is_named_at_once() {
        let (s3, answered) = answering(vec![200, 501, 501]);
        s3.put("part", Bytes::new(), PutMode::Overwrite).unwrap();
        let lack = s3.put("manifest", Bytes::new(), PutMode::Create).unwrap_err();
        assert!(lack.is::<NoConditionalWrites>() && !s3.may_recover_from(&lack), "{lack:#}");
        assert_eq!(Vec::from_iter(answered.try_iter()), [200, 501]);
    }
}
