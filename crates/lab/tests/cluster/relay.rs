//! A proxy between a tool and a node, which lets a test act just as a request passes.

use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;

/// Copies until `from` ends or a chunk `is_lost`, and then closes both.
fn pass_on(mut from: &TcpStream, mut to: &TcpStream, is_lost: impl Fn(&str) -> bool) {
    let mut chunk = [0; 1 << 16];
    while let Ok(bytes @ 1..) = from.read(&mut chunk)
        && !is_lost(&String::from_utf8_lossy(&chunk[..bytes]))
        && to.write_all(&chunk[..bytes]).is_ok()
    {}
    _ = [from, to].map(|stream| stream.shutdown(Shutdown::Both));
}

/// An address that leads to the node. `loses_reply` sees each request before the node does.
pub fn relay(node: String, loses_reply: impl Fn(&str) -> bool + Send + Sync + 'static) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let serve = move |tool: TcpStream| {
        let (node, is_asked) = (TcpStream::connect(&node).unwrap(), AtomicBool::new(false));
        std::thread::scope(|scope| {
            scope.spawn(|| pass_on(&node, &tool, |_| is_asked.load(SeqCst)));
            pass_on(&tool, &node, |request| is_asked.fetch_or(loses_reply(request), SeqCst));
        });
    };
    std::thread::spawn(move || {
        std::thread::scope(|scope| {
            listener.incoming().flatten().for_each(|tool| _ = scope.spawn(|| serve(tool)));
        })
    });
    address
}
