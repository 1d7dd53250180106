use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::*;

const SAVE: &str = r#"{"id":"9f86d081884c7d65","playerName":"Zoë \"K\"","guild":null,"tags":["pvp",
"EU west"], "seen":"2027-01-09T12:00:00Z","pos":{"x":-1.5e3,"y":20},"vip":true,"1":false,"é":""}"#;

/// Checks that it reads back, and returns the size that it is sent with.
fn carried(payload: &[u8]) -> usize {
    let (mut packed, mut unpacked) = (Vec::new(), Vec::new());
    if !pack(payload, &mut packed) {
        assert!(packed.is_empty());
        return payload.len();
    }
    unpack(&packed, payload.len(), &mut unpacked).unwrap();
    assert_eq!(unpacked, payload);
    packed.len()
}

fn drawn(rng: &mut StdRng, characters: &str, length: usize) -> String {
    (0..length).map(|_| char::from(*characters.as_bytes().choose(rng).unwrap())).collect()
}

#[test]
fn json_between_other_bytes_gets_shorter() {
    let frame = [&b"\x04\xff{"[..], SAVE.as_bytes(), b"12\0", SAVE.as_bytes()].concat();
    assert!(carried(&frame) < frame.len() * 3 / 4);
    for length in [0, 1, 6, 7, 8, 63, 64, 4_096, 300_000] {
        for character in ["a", "z", "T", "Q", "!", "é"] {
            carried(format!(r#"{{"long enough":"{}"}}"#, character.repeat(length)).as_bytes());
        }
    }
}

#[test]
fn any_bytes_read_back() {
    let rng = &mut StdRng::seed_from_u64(1);
    let pieces =
        ["{\"", "\":", "\",\"", "\"", "\\", "}", "{", ",", "name", "0", "-", "true", "nul"];
    for _ in 0..100_000 {
        let mut payload = SAVE.repeat(rng.random_range(1..3)).into_bytes();
        for _ in 0..rng.random_range(0..6) {
            let at = rng.random_range(0..payload.len());
            match rng.random_range(0..3) {
                0 => payload[at] = rng.random(),
                1 => _ = payload.splice(at..at, pieces.choose(rng).unwrap().bytes()),
                _ => payload.truncate(at + 1),
            }
        }
        carried(&payload);
    }
}

#[test]
fn a_right_guess_takes_as_many_bytes_as_a_wrong_one() {
    let rng = &mut StdRng::seed_from_u64(2);
    // A guess beside the secret, in its string, as a name, in another value, and breaking the JSON.
    let frames = [
        r#"{"token":"SECRET","name":"GUESS"}"#,
        r#"{"line":"GUESS SECRET GUESS"}"#,
        r#"{"SECRET":1,"GUESS":2,"a":[{"SECRET":1},{"GUESS":1}]}"#,
        r#"{"session":"SECRET"} {"session":"GUESS"}"#,
        r#"{"name":"\"token\":\"GUESS","token":"SECRET"}"#,
        r#"{"name":"","token":"GUESS","token":"SECRET"}"#,
    ];
    // The first character of each fixes the alphabet.
    let kinds =
        [("7", "0123456789"), ("7f", "0123456789abcdef"), ("q", "ghijklmn"), ("Q7", "aBc9")];
    for (frame, (first, characters)) in frames.iter().flat_map(|it| kinds.map(|kind| (it, kind))) {
        let mut word = || format!("{first}{}", drawn(rng, characters, 20));
        let size = |secret: &str, guess: &str| {
            carried(frame.replace("SECRET", secret).replace("GUESS", guess).as_bytes())
        };
        let (secret, other) = (word(), word());
        for right in first.len()..=secret.len() {
            let guess = format!("{}{}", &secret[..right], &word()[right..]);
            assert_eq!(size(&secret, &guess), size(&other, &other), "{frame} {guess}");
        }
    }
}

/// A stranger may put anything around a secret, stray quotes and half words included.
#[test]
fn no_input_beside_a_secret_tells_it_from_another_of_its_length_and_alphabet() {
    let rng = &mut StdRng::seed_from_u64(4);
    let pieces = [
        "{\"", "\"", "\":", ",", " ", "}", "\\", "\0", "\n", "tru", "fal", "nu", "1", "-", "e", "Q",
    ];
    // Each secret has this character somewhere, which fixes its alphabets.
    let kinds = [("7", "0123456789"), ("7b", "e1a"), ("n", "truefalsn"), ("Q", "eE1_-true")];
    for _ in 0..50_000 {
        let mut input =
            || String::from_iter((0..rng.random_range(0..5)).map(|_| *pieces.choose(rng).unwrap()));
        let (before, after) = (input(), input());
        let between = *["", r#"","token":""#].choose(rng).unwrap();
        let (&(fixed, characters), length) = (kinds.choose(rng).unwrap(), rng.random_range(1..12));
        let [one, other] = [(); 2].map(|()| {
            let mut secret = drawn(rng, characters, length);
            secret.insert_str(rng.random_range(0..=length), fixed);
            format!(r#"{{"name":"{before}{between}{secret}{after}","level":3}}"#)
        });
        assert_eq!(carried(one.as_bytes()), carried(other.as_bytes()), "{one:?} {other:?}");
    }
}

#[test]
fn damage_never_makes_it_panic_or_grow() {
    let (mut packed, rng) = (Vec::new(), &mut StdRng::seed_from_u64(3));
    assert!(pack(SAVE.as_bytes(), &mut packed));
    for cut in 0..packed.len() {
        assert_eq!(unpack(&packed[..cut], SAVE.len(), &mut Vec::new()), None);
    }
    for _ in 0..100_000 {
        let (mut damaged, mut output) = (packed.clone(), Vec::new());
        (0..3).for_each(|_| damaged[rng.random_range(0..packed.len())] = rng.random());
        unpack(&damaged, SAVE.len(), &mut output);
        assert!(output.len() <= SAVE.len() + packed.len());
    }
}

#[test]
fn pins_packed_json() {
    let mut pins = onetrip_pins::Pins::new("packed-json", &[onetrip_pins::WIRE]);
    let mut packed = Vec::new();
    pack(SAVE.as_bytes(), &mut packed);
    pins.bytes("payload", "every-token", packed);
    pins.check();
}
