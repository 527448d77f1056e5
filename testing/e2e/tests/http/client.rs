//! A minimal HTTP/1.0 client. That version has no chunked encoding, so a body is whatever follows
//! the headers.

use std::io::{BufRead, BufReader, Write};
use std::net::TcpStream;

use serde_json::Value;

use crate::driver::Up;

pub struct Gateway(String);

pub struct Response {
    pub status: u16,
    pub head: String,
    body: BufReader<TcpStream>,
}

impl Gateway {
    pub fn of(up: &Up) -> Self {
        Self::at(up.ready["http"].as_str().expect("a URL").trim_start_matches("http://"))
    }

    pub fn at(address: &str) -> Self {
        Self(address.to_owned())
    }

    pub fn connect(&self) -> TcpStream {
        TcpStream::connect(&self.0).expect("the gateway listens")
    }

    /// `request` is a method and a path. Each of `headers` ends its line.
    pub fn send(&self, request: &str, headers: &str, body: &str) -> Response {
        Response::read(self.begin(request, headers, body))
    }

    /// Sends a request, and does not wait for its response.
    pub fn begin(&self, request: &str, headers: &str, body: &str) -> TcpStream {
        let mut socket = self.connect();
        let length = body.len();
        let text = format!("{request} HTTP/1.0\r\n{headers}Content-Length: {length}\r\n\r\n{body}");
        socket.write_all(text.as_bytes()).expect("the gateway reads");
        socket
    }

    pub fn get(&self, path: &str) -> Response {
        self.send(&format!("GET {path}"), "", "")
    }

    pub fn post(&self, path: &str, body: &Value) -> Response {
        let headers = "Host: localhost\r\nContent-Type: application/json\r\n";
        self.send(&format!("POST {path}"), headers, &body.to_string())
    }
}

impl Response {
    pub fn read(socket: TcpStream) -> Self {
        let (mut body, mut head) = (BufReader::new(socket), String::new());
        while body.read_line(&mut head).expect("a head") > "\r\n".len() {}
        Self { status: head[9..12].parse().expect("a status"), head, body }
    }

    pub fn text(self) -> String {
        std::io::read_to_string(self.body).expect("text")
    }

    pub fn json(self) -> Value {
        serde_json::from_reader(self.body).expect("JSON")
    }

    #[track_caller]
    pub fn ok(self) -> Value {
        let (status, body) = (self.status, self.json());
        assert_eq!(status, 200, "{body}");
        body
    }

    #[track_caller]
    pub fn refused(self, status: u16, kind: &str) {
        assert!(self.head.contains("application/problem+json"), "{}", self.head);
        let (found, problem) = (self.status, self.json());
        assert_eq!((found, &problem["status"]), (status, &status.into()), "{problem}");
        assert_eq!(problem["type"], format!("/problems/{kind}"));
    }

    pub fn lines(self) -> impl Iterator<Item = String> {
        self.body.lines().map_while(Result::ok)
    }

    /// The data of each server-sent event.
    pub fn events(self) -> impl Iterator<Item = Value> {
        self.lines().filter_map(|line| serde_json::from_str(line.strip_prefix("data: ")?).ok())
    }
}
