use bytes::{Bytes, BytesMut};
use onetrip_commands::Reply;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::*;

const LIMIT: RequestLimit = RequestLimit { bytes: 256, words: 16 };

/// Feeds `bytes` to a parser in pieces, and returns all that it says.
fn parse(
    mut bytes: &[u8],
    mut piece_bytes: impl FnMut() -> usize,
) -> Vec<Result<Parsed, ProtocolError>> {
    let (mut parser, mut input, mut said) = (Parser::default(), BytesMut::new(), Vec::new());
    while !bytes.is_empty() {
        input.extend_from_slice(bytes.split_off(..piece_bytes().min(bytes.len())).unwrap());
        while let Some(result) = parser.next(&mut input, LIMIT).transpose() {
            said.extend(Some(result).filter(|result| *result != Ok(Parsed::Nothing)));
            if said.last().is_some_and(Result::is_err) {
                return said;
            }
        }
        assert!(parser.held_bytes() <= 10 * LIMIT.bytes);
    }
    said
}

fn whole(bytes: &[u8]) -> Vec<Result<Parsed, ProtocolError>> {
    parse(bytes, || usize::MAX)
}

fn command(words: &[&[u8]]) -> Result<Parsed, ProtocolError> {
    Ok(Parsed::Command(words.iter().map(|word| Bytes::copy_from_slice(word)).collect()))
}

#[test]
fn arrays_and_inline_commands_mix() {
    let said = whole(
        b"*2\r\n$3\r\nGET\r\n$0\r\n\r\n\r\n*0\r\n*-1\r\nSET k\"a \\x41\\n\" 'it\\'s'\nPING\r\n",
    );
    assert_eq!(
        said,
        [command(&[b"GET", b""]), command(&[b"SET", b"ka A\n", b"it's"]), command(&[b"PING"])]
    );
}

#[test]
fn a_request_over_the_limit_is_reported_at_once_and_skipped() {
    assert_eq!(whole(b"*2\r\n$300\r\n"), [Ok(Parsed::TooLarge)]);
    let bytes = [&b"*2\r\n$300\r\n"[..], &[b'\n'; 300], b"\r\n$1\r\nx\r\nPING\r\n"].concat();
    assert_eq!(whole(&bytes), [Ok(Parsed::TooLarge), command(&[b"PING"])]);
}

#[test]
fn inline_requests_have_the_same_limits() {
    assert_eq!(whole(&[b'a'; 257]), [Err(ProtocolError::InlineTooLarge)]);
    for many_words in [b"a ".repeat(17), [&b"*17\r\n"[..], &b"$0\r\n\r\n".repeat(17)].concat()] {
        let bytes = [&many_words[..], b"\nPING\n"].concat();
        assert_eq!(whole(&bytes), [Ok(Parsed::TooLarge), command(&[b"PING"])]);
    }
}

#[test]
fn one_call_takes_little_of_input_that_holds_no_command() {
    let skipped = [&b"*1000000\r\n"[..], &b"$0\r\n\r\n".repeat(10_000)].concat();
    for bytes in [b"\n".repeat(60_000), b"*0\r\n".repeat(15_000), skipped] {
        let (mut parser, mut input) = (Parser::default(), BytesMut::from(&bytes[..]));
        while !input.is_empty() {
            let before = input.len();
            parser.next(&mut input, LIMIT).unwrap();
            assert!((1..=256).contains(&(before - input.len())));
        }
    }
}

#[test]
fn an_unfinished_request_keeps_none_of_the_input_alive() {
    let (mut parser, mut input) = (Parser::default(), BytesMut::with_capacity(2048));
    input.extend_from_slice(b"*3\r\n$1\r\na\r\n$1\r\nb\r\n");
    assert_eq!(parser.next(&mut input, LIMIT), Ok(None));
    assert!(input.try_reclaim(2048));
}

#[test]
fn malformed_requests_are_errors() {
    for (bytes, error) in [
        (&b"*x\r\n"[..], ProtocolError::BadCount),
        (b"*99999999999999999999999999999", ProtocolError::BadCount),
        (b"*1\r\n$-1\r\n", ProtocolError::BadLength),
        (b"*1\r\n$536870913\r\n", ProtocolError::BadLength),
        (&b"*1\r\n".repeat(100_000), ProtocolError::NotBulk(b'*')),
        (b"*1\r\n$1\r\nab\r\n", ProtocolError::Unterminated),
        (b"GET \"k\"x\r\n", ProtocolError::UnbalancedQuotes),
        (b"GET 'k\r\n", ProtocolError::UnbalancedQuotes),
        (&[b'a'; 70_000], ProtocolError::InlineTooLarge),
    ] {
        assert_eq!(whole(bytes), [Err(error)]);
    }
}

#[test]
fn fuzzed_requests_parse_the_same_however_they_are_cut() {
    let scraps: [&[u8]; 12] = [
        b"*",
        b"$",
        b"\r\n",
        b"\n",
        b"-1",
        b"2",
        b"300",
        b"9223372036854775807",
        b"\"",
        b"'",
        b"\\x",
        b" ",
    ];
    for seed in 0..50_000 {
        let random = &mut StdRng::seed_from_u64(seed);
        let (mut bytes, mut expected) = (Vec::new(), Vec::new());
        for _ in 0..3 {
            let word = |random: &mut StdRng| {
                (0..random.random_range(0..20)).map(|_| random.random::<u8>()).collect()
            };
            let words: Vec<Bytes> = (0..random.random_range(1..5)).map(|_| word(random)).collect();
            encode(
                &Reply::Array(words.iter().cloned().map(Reply::Bulk).collect()),
                Version::Resp2,
                &mut bytes,
            );
            expected.push(Ok(Parsed::Command(words)));
        }
        assert_eq!(parse(&bytes, || random.random_range(1..30)), expected, "seed {seed}");
        for _ in 0..random.random_range(1..6) {
            let at = random.random_range(0..bytes.len());
            let cut = at..bytes.len().min(at + random.random_range(0..3));
            bytes.splice(cut, scraps.choose(random).unwrap().iter().copied());
        }
        assert_eq!(parse(&bytes, || random.random_range(1..5)), whole(&bytes), "seed {seed}");
    }
}

#[test]
fn replies_take_the_shape_of_their_version() {
    let reply = Reply::Map(vec![(
        Reply::Status("a\r\n+b".into()),
        Reply::Set(vec![Reply::Nil, Reply::Double("1.5".into())]),
    )]);
    for (version, expected) in [
        (Version::Resp2, "*2\r\n+a  +b\r\n*2\r\n$-1\r\n$3\r\n1.5\r\n"),
        (Version::Resp3, "%1\r\n+a  +b\r\n~2\r\n_\r\n,1.5\r\n"),
    ] {
        let mut out = Vec::new();
        encode(&reply, version, &mut out);
        assert_eq!(String::from_utf8(out).unwrap(), expected);
    }
}
