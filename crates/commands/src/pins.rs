//! Pins the numbers that are given out by hand. The stories in `tests/pins.rs` use only some.

use onetrip_pins::{BACKUP, DATA, Pins, WIRE};

use crate::keyspace::layout;
use crate::program::kind;
use crate::restore::Gate;

macro_rules! pin_numbers {
    ($pins:ident, $module:ident: $($name:ident)*) => {$(
        let (module, name) = (stringify!($module), stringify!($name));
        $pins.line(format!("variant {module} {} {name}", $module::$name));
    )*};
}

#[test]
fn pins_numbers() {
    let mut pins = Pins::new("numbers", &[BACKUP, DATA, WIRE]);
    pin_numbers!(pins, layout: TAGS EXPIRY_INDEX LEDGER HORIZON TIMER_INDEX);
    pin_numbers!(pins, layout: TOKEN_PACKS RESTORED_TOKEN KEY_COUNT);
    pin_numbers!(pins, layout: FLUSH FLUSH_MARKS GARBAGE_INDEX TOLD_TIME GATE NOTES);
    pin_numbers!(pins, layout: LIBRARIES);
    pin_numbers!(pins, kind: LIBRARIES OFFER SWITCH);
    pin_numbers!(pins, kind: PASS_OVER LINE FOLD);
    pins.stored::<crate::count::Counter>("Counter");
    pin_numbers!(pins, kind: SINGLE BLOCK WATCH FETCH STORE SWAP SCAN KEEP REFUSED COUNT);
    pin_numbers!(pins, kind: FLUSH FLUSH_PROGRESS TOKEN_USED RESTORE PENDING STEP LOG_END);
    let gate = Gate::new(0, 1);
    let steps = [
        ("inspect", gate.inspect(b"from").program),
        ("clear", gate.clear(258).program),
        ("note", gate.note(258, b"bits").program),
        ("write", gate.write(258, vec![(b"cell", b"value")]).program),
    ];
    steps.iter().for_each(|(label, program)| pins.bytes("gate", label, program));
    pins.reads("gate", |released| steps.iter().any(|(_, program)| program == released));
    pins.check();
}

#[test]
fn pins_libraries() {
    let mut pins = Pins::new("libraries", &[DATA]);
    pins.stored::<crate::functions::Libraries>("Libraries");
    pins.check();
}

#[test]
fn pins_turns() {
    let mut pins = Pins::new("turns", &[DATA, WIRE]);
    pins.stored::<crate::turn::Turn>("Turn");
    pins.stored::<crate::turn::View>("View");
    pins.stored::<crate::turn::Fold>("Fold");
    pins.check();
}

#[test]
fn pins_calls() {
    use crate::functions::{Current, Libraries};

    let mut pins = Pins::new("calls", &[BACKUP, DATA, WIRE]);
    pins.stored::<Current>("Current");
    pins.stored::<crate::functions::Callable>("Callable");
    pins.stored::<crate::missing_code::Sender>("Sender");
    pins.stored::<crate::missing_code::Refusals>("Refusals");
    let change = Current::default().replacement(&Libraries::default(), 1, 258);
    let forms = [
        ("offer", &change.offers[0].program[..]),
        ("switch", &change.switch.program),
        ("key", change.switch.keys[0].as_bytes()),
    ];
    forms.iter().for_each(|(label, bytes)| pins.bytes("change", label, bytes));
    pins.reads("change", |released| forms.iter().any(|(_, bytes)| *bytes == released));
    pins.check();
}
