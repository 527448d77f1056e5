//! The ledgers, indexed by id.

use std::io::{self, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::{Arc, Mutex};
use std::thread;

pub struct Partition {
    pub address: String,
    /// The open connections, or `None` while the partition is in force.
    open: Arc<Mutex<Option<Vec<TcpStream>>>>,
}

impl Partition {
    pub fn start() -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").expect("a port");
        let address = listener.local_addr().expect("an address").to_string();
        let open = Arc::new(Mutex::new(Some(Vec::new())));
        let shared = open.clone();
        thread::spawn(move || {
            for caller in listener.incoming().flatten() {
                if let Some(open) = &mut *shared.lock().expect("a lock") {
                    open.extend(caller.try_clone());
                    thread::spawn(move || tunnel(caller));
                }
            }
        });
        Self { address, open }
    }

    pub fn cut(&self) {
        let open = self.open.lock().expect("a lock").take();
        open.into_iter().flatten().for_each(|socket| _ = socket.shutdown(Shutdown::Both));
    }

    pub fn heal(&self) {
        self.open.lock().expect("a lock").get_or_insert_default();
    }
}

fn tunnel(mut caller: TcpStream) -> io::Result<()> {
    let (mut head, mut byte) = (String::new(), [0]);
    while !head.ends_with("\r\n\r\n") {
        caller.read_exact(&mut byte)?;
        head.push(byte[0].into());
    }
    let connected = TcpStream::connect(head.split(' ').nth(1).unwrap_or_default());
    let callee = connected.inspect_err(|_| _ = caller.shutdown(Shutdown::Both))?;
    caller.write_all(b"HTTP/1.1 200 OK\r\n\r\n")?;
    let copy = |mut from: &TcpStream, mut to: &TcpStream| {
        let _ = (to.set_nodelay(true), io::copy(&mut from, &mut to), to.shutdown(Shutdown::Both));
    };
    thread::scope(|scope| {
        scope.spawn(|| copy(&caller, &callee));
        copy(&callee, &caller);
    });
    Ok(())
}
