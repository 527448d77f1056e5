//! A JSON-RPC server that answers each request by a test's rule, usually in front of anvil.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::sync::Arc;

use serde_json::{Value, json};
use tidewater_evm::{ChainFile, Node};

use crate::test_chain::CHAIN_ID;

pub const TOO_MANY_REQUESTS: u16 = 429;
pub const BAD_GATEWAY: u16 = 502;

/// An object with a `result` or an `error`, or else an HTTP status.
pub type Reply = Result<Value, u16>;

/// Serves each connection on a thread of its own, on which it calls `rule`.
pub fn start(rule: impl Fn(&Value) -> Reply + Send + Sync + 'static) -> SocketAddr {
    let (listener, rule) = (TcpListener::bind("127.0.0.1:0").unwrap(), Arc::new(rule));
    let address = listener.local_addr().unwrap();
    std::thread::spawn(move || {
        for client in listener.incoming().flatten() {
            let rule = rule.clone();
            std::thread::spawn(move || serve(BufReader::new(client), &*rule));
        }
    });
    address
}

/// A client of a new server.
pub fn node(rule: impl Fn(&Value) -> Reply + Send + Sync + 'static) -> Node {
    Node::new(ChainFile::new(format!("http://{}", start(rule)), CHAIN_ID)).unwrap()
}

pub fn forward(chain: SocketAddr, request: &Value) -> Reply {
    let ask = || {
        let mut node = BufReader::new(TcpStream::connect(chain).ok()?);
        write_json(node.get_mut(), "POST / HTTP/1.1\r\nhost: localhost", request)?;
        read_json(&mut node)
    };
    ask().ok_or(BAD_GATEWAY)
}

/// No node uses these words, so nothing can depend on them.
pub fn refusal(code: i64) -> Reply {
    Ok(json!({ "error": { "code": code, "message": "no" } }))
}

/// The size of the transaction that `request` sends, or 0.
pub fn transaction_bytes(request: &Value) -> usize {
    let sent =
        request["params"][0].as_str().filter(|_| request["method"] == "eth_sendRawTransaction");
    sent.map_or(0, |hex| hex.len() / 2)
}

fn serve(mut client: BufReader<TcpStream>, rule: &impl Fn(&Value) -> Reply) -> Option<()> {
    loop {
        let request = read_json(&mut client)?;
        match rule(&request) {
            Ok(mut reply) => {
                (reply["jsonrpc"], reply["id"]) = (json!("2.0"), request["id"].clone());
                write_json(client.get_mut(), "HTTP/1.1 200 OK", &reply)?;
            }
            Err(status) => {
                write_json(client.get_mut(), &format!("HTTP/1.1 {status} No"), &json!("no"))?
            }
        }
    }
}

fn read_json(stream: &mut BufReader<TcpStream>) -> Option<Value> {
    let headers = stream.lines().map_while(Result::ok).take_while(|line| !line.is_empty());
    let length =
        headers.filter_map(|it| it.strip_prefix("content-length: ")?.parse().ok()).last()?;
    serde_json::from_reader(stream.take(length)).ok()
}

fn write_json(stream: &mut TcpStream, first_line: &str, body: &Value) -> Option<()> {
    let (body, kind) = (body.to_string(), "content-type: application/json");
    let text = format!("{first_line}\r\n{kind}\r\ncontent-length: {}\r\n\r\n{body}", body.len());
    stream.write_all(text.as_bytes()).ok()
}
