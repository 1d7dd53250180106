use super::*;

#[test]
fn cells_are_added_replaced_and_deleted_within_their_shard_and_range() {
    let overlay = Overlay::new().unwrap();
    (1..=2).for_each(|shard| overlay.begin((shard, 0), |_| Ok(())).unwrap());
    let apply = |shard, effects: &[(&'static str, Option<&'static str>)]| {
        let effects = effects.iter().map(|&(cell, value)| (cell.into(), value.map(Bytes::from)));
        let entry = EntryChanges { effects: effects.collect(), tokens: Bytes::new() };
        overlay.apply((shard, 0), vec![entry]).unwrap();
    };
    apply(1, &[("a", Some("early")), ("b", Some("")), ("c", Some("1")), ("d", None)]);
    apply(1, &[("c", None), ("d", Some("2")), ("f", Some("3")), ("g", Some("late"))]);
    apply(2, &[("e", None)]);

    let mut seen = Vec::new();
    let mut write = |name: &[u8], value: &[u8]| {
        seen.push(String::from_utf8([name, b"=", value].concat())?);
        Ok(())
    };
    let mut merger = overlay.merger(1, (b"b", b"g"));
    [b"c", b"d", b"e"].iter().for_each(|name| merger.add(*name, b"old", &mut write).unwrap());
    merger.finish(&mut write).unwrap();
    assert_eq!(seen, ["b=", "d=2", "e=old", "f=3"]);
}
