//! Pins the handshake and the frames.

use onetrip_pins::{Pins, WIRE};
use onetrip_protocol::message::Lane;

use crate::frame::{HEADER_BYTES, write_header};
use crate::hello::{ADMIN_LANE, Answer, Hello};
use crate::{Addressee, Batch, NODE_CHANNEL, Preamble};

#[test]
fn pins_links() {
    let mut pins = Pins::new("links", &[WIRE]);
    pins.bytes(
        "Preamble",
        "plain",
        Preamble { version: 1, newest_version: 0, lane: 2, region: Some(3) }.encode(),
    );
    let lanes = [Lane::Client, Lane::Control, Lane::Log, Lane::Recovery, Lane::Snapshot];
    pins.bytes("lanes", "all", [&lanes.map(|lane| lane as u8)[..], &[ADMIN_LANE]].concat());
    pins.sent::<Hello>("Hello");
    pins.sent::<Answer>("Answer");
    pins.sent::<onetrip_protocol::node::Timestamp>("Timestamp");

    let mut batch = Batch::of(NODE_CHANNEL, "node");
    batch.push_for(Addressee::Client, 300, "client");
    batch.push_for(Addressee::Forwarding, 0, &[7; 130][..]);
    let mut frame = [&[0; HEADER_BYTES], batch.as_bytes()].concat();
    write_header(&mut frame);
    pins.bytes("frame", "three-items", frame);
    let mut frame = [&[0; HEADER_BYTES], Batch::of(0, &[7u8; 300][..]).as_bytes()].concat();
    write_header(&mut frame);
    crate::compression::Compressor::default().compress(&mut frame);
    // The rest is zstd's, and may differ between its versions.
    pins.bytes("frame", "start-of-compressed", &frame[HEADER_BYTES..][..1 + HEADER_BYTES]);
    let receipt = onetrip_protocol::node::Receipt { boot: 1, lsn: 2, sent_us: Some(3) };
    pins.bytes("frame", "receipt", crate::receipts::frame_of(receipt));
    let stamp = onetrip_protocol::node::Timestamp::new(7, 1_230_000);
    pins.bytes("frame", "timestamp", crate::receipts::frame_of_timestamp(stamp));
    pins.sent::<crate::quic::Signal>("Signal");
    pins.sent::<crate::quic::ParityHeader>("ParityHeader");
    pins.check();
}
