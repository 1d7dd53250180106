//! Pins what nodes and the tool send each other, backups, cursors, and the versions themselves.

use onetrip_pins::{BACKUP, CURSOR, DATA, NODE_FILE, Pins, WIRE};

use crate::backup::{self, file, folder};
use crate::config::{ClusterConfig, ClusterSettings, Config, Versions};
use crate::feed::{Cursor, Place, Progress};
use crate::node::{NodeCall, NodeMessage};
use crate::shards::chunks::{self, Chunk};
use crate::shards::{CopyProgress, Opening, Page, Part};

#[test]
fn pins_versions() {
    let mut pins = Pins::new("versions", &[]);
    for (name, number) in crate::version::formats() {
        pins.line(format!("version {name} {number}"));
    }
    pins.check();
}

#[test]
fn pins_node_messages() {
    let mut pins = Pins::new("node-messages", &[WIRE]);
    pins.sent::<NodeMessage>("NodeMessage");
    pins.sent::<NodeCall>("NodeCall");
    pins.sent::<Opening>("Opening");
    pins.sent::<CopyProgress>("CopyProgress");
    pins.sent::<onetrip_protocol::replica::Grant>("Grant");
    pins.sent::<Part>("Part");
    pins.sent::<Progress>("feed::Progress");
    pins.sent::<Page>("backup::Page");
    pins.sent::<backup::Request>("backup::Request");
    pins.sent::<backup::Plan>("backup::Plan");
    pins.sent::<backup::Sources>("backup::Sources");
    pins.sent::<backup::changes::ChangesPage>("backup::ChangesPage");
    pins.sent::<backup::Begun>("backup::Begun");
    pins.sent::<backup::Readiness>("backup::Readiness");
    pins.sent::<backup::room::Rooms>("backup::Rooms");
    pins.check();
}

#[test]
fn pins_backup() {
    let mut pins = Pins::new("backup", &[BACKUP]);
    let mut chunk = Chunk::default();
    chunk.push(b"name", b"value");
    for (label, summary) in pins.samples() {
        let mut writer = file::Writer::new(Vec::new(), &summary).unwrap();
        writer.add(&chunk.bytes).unwrap();
        pins.bytes("file", &format!("{label}-0.5"), writer.finish().unwrap());
    }
    pins.reads("file", |bytes| {
        let (mut reader, summary) = file::Reader::new(bytes).unwrap();
        let Ok(Some(file::Record::Chunk(chunk))) = reader.next_record() else { return false };
        summary.shards == 1
            && chunks::parse(&chunk).unwrap() == [(&b"name"[..], &b"value"[..])]
            && reader.next_record().unwrap().is_none()
    });
    for (label, manifest) in pins.samples::<folder::Manifest>() {
        let bytes = folder::encode(&manifest, manifest.summary.format());
        pins.bytes("manifest", &format!("{label}-0.5"), bytes);
    }
    pins.reads("manifest", |bytes| folder::decode::<folder::Manifest>(bytes).is_ok());
    for (label, unfinished) in pins.samples::<folder::Unfinished>() {
        pins.bytes(
            "unfinished",
            &format!("{label}-0.5"),
            folder::encode(&unfinished, unfinished.manifest.summary.format()),
        );
    }
    pins.reads("unfinished", |bytes| folder::decode::<folder::Unfinished>(bytes).is_ok());
    pins.keep_released("bytes ");
    pins.constant("part-name", folder::Part::of(b"frames", 1).name(2, 3));
    pins.check();
}

#[test]
fn pins_cluster_config() {
    let mut pins = Pins::new("cluster-config", &[DATA, NODE_FILE, WIRE]);
    let file = format!(
        "name = 'a'\ndata_dir = 'a'\ncluster_secret = '{0:016}'\n[[users]]\nname = 'u'\n\
         access = 'read-only'\npassword_hash = 'pbkdf2-sha256:1:salt:{0:064}'",
        0
    );
    let mut config = Config::parse(&file).unwrap().seed();
    config.set(ClusterSettings { once_ttl_s: 1, ..config.settings.clone() }, 0);
    pins.bytes("ClusterConfig", "of-0.5", config.encode().0);
    let finalized = ClusterConfig { versions: Versions::NEWEST, ..config.clone() };
    pins.bytes("ClusterConfig", "of-0.6", finalized.encode().0);
    pins.keep_released("bytes ClusterConfig ");
    pins.reads("ClusterConfig", |text| {
        let read = serde_json::from_slice::<ClusterConfig>(text);
        read.is_ok_and(|read| ClusterConfig { versions: config.versions, ..read } == config)
    });
    pins.check();
}

#[test]
fn pins_cursor() {
    let mut pins = Pins::new("cursor", &[CURSOR]);
    let places = vec![Place { index: 17, history: 0xabc }, Place { index: 2, history: 0 }];
    let cursor = Cursor::new(0xfeed, places);
    pins.bytes("cursor", "two-shards", cursor.to_string());
    pins.reads("cursor", |text| Cursor::parse(text).unwrap() == cursor);
    pins.check();
}

#[test]
fn pins_restore_points() {
    let mut pins = Pins::new("restore-points", &[onetrip_pins::RESTORE_POINT]);
    pins.stored::<backup::changes::EntryChanges>("EntryChanges");
    pins.stored::<backup::points::Frames>("Frames");
    for (label, point) in pins.samples::<backup::points::Point>() {
        // The number in its first line is the backup's format, which has pins of its own.
        pins.bytes("point", &label, folder::encode(&point, 6));
    }
    pins.reads("point", |bytes| folder::decode::<backup::points::Point>(bytes).is_ok());
    pins.check();
}
