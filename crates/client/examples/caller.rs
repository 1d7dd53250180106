//! Makes calls through the Rust client. clients/tests/callers.py says what a caller does.

use onetrip_client::{Client, Error, Options, Reply, Secret};

fn text(reply: Reply) -> String {
    match reply {
        Reply::Status(bytes) | Reply::Bulk(bytes) => String::from_utf8_lossy(&bytes).into(),
        Reply::Error(why) => format!("-{why}"),
        Reply::Int(number) => number.to_string(),
        Reply::Nil => "nil".into(),
        Reply::Array(items) => {
            format!("[{}]", Vec::from_iter(items.into_iter().map(text)).join(" "))
        }
        other => format!("{other:?}"),
    }
}

fn told(answer: Result<Reply, Error>) -> String {
    answer.map_or_else(|error| format!("-{error}"), text)
}

#[tokio::main]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let arguments = Vec::from_iter(std::env::args());
    let [_, _, port, user, password, ..] = &arguments[..] else {
        return Err("this is a part of clients/tests/run".into());
    };
    let mut options = Options::new([format!("127.0.0.1:{port}")]);
    options.login = Some((user.clone(), Secret::new(password)));
    let store = Client::connect(options).await?.pipeline();
    for line in std::io::stdin().lines() {
        let line = line?;
        let words =
            |command: &str| Vec::from_iter(command.split(' ').map(|it| it.replace('~', " ")));
        let commands = Vec::from_iter(line.split('\t').skip(2).map(words));
        let mut replies = Vec::new();
        if line.starts_with("block") {
            let block = Vec::from_iter(commands.iter().map(Vec::as_slice));
            replies.push(told(store.atomically(None, &block).await));
        } else {
            for answer in Vec::from_iter(commands.iter().map(|words| store.call(words))) {
                replies.push(told(answer.await));
            }
        }
        println!("{}", replies.join("\t"));
    }
    Ok(())
}
