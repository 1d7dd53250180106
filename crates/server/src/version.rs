//! The numbers of this release and of its formats.

use std::sync::LazyLock;

/// The version of each format that this program writes.
pub fn formats() -> [(&'static str, u32); 6] {
    let cursor = crate::feed::CURSOR_PREFIX.trim_start_matches(char::is_alphabetic);
    [
        ("wire", onetrip_transport::WIRE_VERSION.into()),
        ("data", onetrip_storage::FORMAT_VERSION),
        ("node-file", crate::serve::NODE_FILE_VERSION.into()),
        ("backup", crate::backup::file::VERSION),
        ("restore-point", crate::backup::points::VERSION),
        ("cursor", cursor.parse().expect("the prefix ends with a number")),
    ]
}

/// What `--version` prints after the program's name.
pub fn with_formats() -> &'static str {
    static TEXT: LazyLock<String> = LazyLock::new(|| {
        let formats = formats().map(|(name, number)| format!("{name} {number}"));
        format!("{} (formats: {})", env!("CARGO_PKG_VERSION"), formats.join(", "))
    });
    &TEXT
}
