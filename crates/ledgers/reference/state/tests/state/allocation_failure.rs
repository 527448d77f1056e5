//! A failed allocation stops the process. Each case runs in a child process with a memory limit.

#![cfg(target_os = "linux")]

use std::os::unix::process::ExitStatusExt;
use std::process::Command;

use rustix::process::{Resource, Rlimit, Signal, setrlimit};
use tidewater_ledger_state::*;

use crate::network::*;

const TEST: &str =
    "allocation_failure::a_failed_allocation_stops_the_process_and_is_not_the_contracts_fault";
const CASE: &str = "TIDEWATER_TEST_CASE";

/// Leaves this process less memory than a contract's 2 MiB, and enough for all else.
fn limit_memory() {
    let status = std::fs::read_to_string("/proc/self/status").expect("Linux has it");
    let line = status.lines().find_map(|line| line.strip_prefix("VmData:")).expect("listed");
    let kib: u64 = line.trim_end_matches("kB").trim().parse().expect("a number");
    let limit = |bytes| Rlimit { current: Some(bytes), maximum: Some(bytes) };
    setrlimit(Resource::Core, limit(0)).expect("lowering is allowed");
    setrlimit(Resource::Data, limit((kib + 1024) << 10)).expect("lowering is allowed");
}

fn play(case: &str) {
    let (pages, body) =
        if case == "grow" { (0, "(drop (memory.grow (i32.const 32)))") } else { (32, "") };
    let source =
        format!(r#"(module (memory (export "memory") {pages}) (func (export "handle") {body}))"#);
    let deploy = Action::Deploy { code: wat::parse_str(source).expect("valid").into() };
    let mut net = Network::new();
    let item = if case == "deploy" {
        Item::from(net.sign(B, ALICE, 0, deploy))
    } else {
        net.act(B, deploy);
        net.send(A, [call(B, AccountId(NETTING.0 + 1), MAX_FUEL, "")]);
        net.delivery(A, B, 0..1).into()
    };
    let (mut state, block) = (net.of(B).clone(), Block { items: vec![item], ..Block::default() });
    limit_memory();
    println!("{:?}", state.execute(&block, &mut net.verifier()).events);
}

#[test]
fn a_failed_allocation_stops_the_process_and_is_not_the_contracts_fault() {
    if let Ok(case) = std::env::var(CASE) {
        return play(&case);
    }
    for case in ["deploy", "start", "grow"] {
        let mut child = Command::new(std::env::current_exe().unwrap());
        // Without this, glibc keeps the 2 MiB that deploying has freed.
        child.env("MALLOC_MMAP_THRESHOLD_", "131072");
        let ended = child.args([TEST, "--exact", "--nocapture"]).env(CASE, case).output().unwrap();
        assert_eq!(ended.status.signal(), Some(Signal::ABORT.as_raw()), "{case}: {ended:?}");
        assert!(ended.stderr.is_empty(), "{case}: another allocation failed first: {ended:?}");
    }
}
