//! Reading the files that people write: configs, topologies, passwords and certificates.

use std::io::{self, Read};
use std::path::Path;

/// The text of a file, without the byte order mark that some editors put in front of it.
pub fn read_text_file(path: &Path) -> io::Result<String> {
    read_text(std::fs::File::open(path)?)
}

/// The same for any source. It is UTF-8, unless the mark says UTF-16, as PowerShell's does.
pub fn read_text(mut source: impl Read) -> io::Result<String> {
    let mut bytes = Vec::new();
    source.read_to_end(&mut bytes)?;
    match encoding_rs::UTF_8.decode(&bytes) {
        (text, _, false) => Ok(text.into_owned()),
        _ => Err(io::Error::new(io::ErrorKind::InvalidData, "it is not text; save it as UTF-8")),
    }
}
