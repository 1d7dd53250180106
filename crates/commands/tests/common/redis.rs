//! A real redis-server to compare with.

use std::io::{BufRead, BufReader, Read, Write};
use std::os::unix::net::UnixStream;
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use onetrip_commands::Reply;

pub struct Redis {
    server: Child,
    link: BufReader<UnixStream>,
    _folder: tempfile::TempDir,
}

impl Redis {
    pub fn start() -> Redis {
        let folder = tempfile::tempdir().unwrap();
        let socket = folder.path().join("redis.sock");
        let mut command = Command::new("redis-server");
        command
            .args(["--port", "0", "--save", "", "--databases", "1", "--unixsocket"])
            .arg(&socket)
            .stdout(Stdio::null());
        let server = command.spawn().expect("redis-server is installed");
        let connect = |_| {
            UnixStream::connect(&socket)
                .map_err(|_| std::thread::sleep(Duration::from_millis(10)))
                .ok()
        };
        let mut redis = Redis {
            server,
            link: BufReader::new((0..3000).find_map(connect).unwrap()),
            _folder: folder,
        };
        redis.call(&["HELLO", "3"]);
        redis
    }

    pub fn call(&mut self, words: &[&str]) -> Reply {
        let request: String =
            words.iter().map(|word| format!("${}\r\n{word}\r\n", word.len())).collect();
        self.link.get_mut().write_all(format!("*{}\r\n{request}", words.len()).as_bytes()).unwrap();
        self.read()
    }

    fn read(&mut self) -> Reply {
        let mut line = String::new();
        self.link.read_line(&mut line).unwrap();
        let (kind, text) = line.strip_suffix("\r\n").unwrap().split_at(1);
        let count = text.parse().unwrap_or(0);
        match kind {
            "+" => Reply::Status(text.to_string().into()),
            "-" => Reply::error(text),
            ":" => Reply::Int(text.parse().unwrap()),
            "," => Reply::Double(text.into()),
            "_" => Reply::Nil,
            "*" => Reply::Array((0..count).map(|_| self.read()).collect()),
            "~" => Reply::Set((0..count).map(|_| self.read()).collect()),
            "%" => Reply::Map((0..count).map(|_| (self.read(), self.read())).collect()),
            _ => {
                let mut bytes = vec![0; count + 2];
                self.link.read_exact(&mut bytes).unwrap();
                Reply::bulk(&bytes[..count])
            }
        }
    }
}

impl Drop for Redis {
    fn drop(&mut self) {
        let _ = self.server.kill();
        let _ = self.server.wait();
    }
}
