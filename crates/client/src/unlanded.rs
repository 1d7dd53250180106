//! The signatures of `onetrip_protocol::client`, until its bodies exist.
#![allow(dead_code, unused_variables)]
use onetrip_protocol::{ids::*, message::*, settings::ClientSettings};
pub struct ShardClient<T>(Vec<T>);
pub struct Outbox<T> {
    pub to_nodes: Vec<(NodeId, ToReplica)>,
    pub done: Vec<(T, Result<Completion, Failure>)>,
}
impl<T> Default for Outbox<T> {
    fn default() -> Self {
        Outbox { to_nodes: Vec::new(), done: Vec::new() }
    }
}
#[derive(Debug)]
pub struct Completion {
    pub reply: bytes::Bytes,
    pub path: Path,
}
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Path {
    Fast,
    Ordered,
}
pub enum Failure {
    TryAgain(&'static str),
    Unknown(&'static str),
}
impl<T> ShardClient<T> {
    pub fn new(client: ClientId, region: Region, owners: Vec<NodeId>, settings: ClientSettings) -> Self {
        Self(Vec::new())
    }
    pub fn set_owners(&mut self, owners: Vec<NodeId>) {}
    pub fn submit(
        &mut self,
        now: Now,
        stream: u64,
        command: onetrip_commands::Command,
        token: T,
        out: &mut Outbox<T>,
    ) {
        out.done.push((token, Err(Failure::TryAgain("the protocol is not built yet"))))
    }
    pub fn handle(&mut self, now: Now, message: ToClient, out: &mut Outbox<T>) {}
    pub fn handle_reconnect(&mut self, now: Now, node: NodeId, out: &mut Outbox<T>) {}
    pub fn tick(&mut self, now: Now, out: &mut Outbox<T>) {}
    pub fn pending(&self) -> usize {
        0
    }
}
