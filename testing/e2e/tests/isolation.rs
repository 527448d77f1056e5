//! `testing/isolate`, through which `./test.sh` runs every test.
#![allow(clippy::unwrap_used)]

mod as_root {
    use std::net::TcpListener;
    use std::process::Command;

    #[test]
    fn an_isolated_process_can_take_a_port_that_is_in_use_outside() {
        let outside = TcpListener::bind("127.0.0.1:0").unwrap();
        let port = outside.local_addr().unwrap().port();
        let listen = format!("import socket; socket.create_server(('127.0.0.1', {port}))");
        let succeeds_through = |wrapper| {
            Command::new(wrapper)
                .args(["python3", "-c", &listen])
                .output()
                .unwrap()
                .status
                .success()
        };
        assert!(!succeeds_through("env"));
        assert!(succeeds_through(concat!(env!("CARGO_MANIFEST_DIR"), "/../isolate")));
    }
}
