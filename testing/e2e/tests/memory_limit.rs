//! Replicas that run out of memory, as real processes.
#![cfg(target_os = "linux")]
#![allow(clippy::unwrap_used)]

mod driver;

use std::fs;

use driver::{SMALL, Workspace, is_alive};
use rustix::process::{Pid, Resource, Rlimit, prlimit};

const LIMITED: [&str; 2] = ["ledger/1/0", "ledger/1/1"];
/// It takes 2 MiB in every call, and traps if it does not get them.
const HUNGRY: &str = r#"(module (memory (export "memory") 0) (func (export "handle")
    (if (i32.lt_s (memory.grow (i32.const 32)) (i32.const 0)) (then unreachable))))"#;

/// Lets a process have 1.5 MiB more than it has now.
fn limit_memory(pid: u64) {
    let status = fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
    let line = status.lines().find_map(|line| line.strip_prefix("VmData:")).unwrap();
    let kib: u64 = line.trim_end_matches("kB").trim().parse().unwrap();
    for (resource, bytes) in [(Resource::Core, 0), (Resource::Data, (kib + 1536) << 10)] {
        let limit = Rlimit { current: Some(bytes), maximum: Some(bytes) };
        prlimit(Pid::from_raw(pid as i32), resource, limit).unwrap();
    }
}

#[test]
fn replicas_that_run_out_of_memory_say_so_and_stop_and_the_ledger_does_not_split() {
    let workspace = Workspace::new();
    let mut command = workspace.command(&format!("up --json {SMALL}"));
    // The allocator would otherwise reserve a gigabyte before any limit is set.
    command.env("MIMALLOC_DISALLOW_ARENA_ALLOC", "1");
    let up = Workspace::start(command);
    fs::write(workspace.path("hungry.wat"), HUNGRY).unwrap();
    let deployed = workspace.run("deploy hungry.wat --from 1/1 --timeout 180");
    let contract = deployed["contract"].as_str().unwrap();
    let call = format!("call --from 0/1 --to {contract} --hex 00 --fuel 1000000");
    workspace.send(&call);

    let pids = LIMITED.map(|name| up.ready["pids"][name].as_u64().unwrap());
    pids.into_iter().for_each(limit_memory);
    // Two of four cannot finish a block, so the call ends only once `up` has restarted them.
    workspace.send(&call);
    for (name, pid) in LIMITED.into_iter().zip(pids) {
        driver::eventually(|| !is_alive(pid));
        let log = fs::read_to_string(workspace.host().log(name.parse().unwrap())).unwrap();
        assert!(log.contains("memory allocation") && !log.contains("another header"), "{log}");
    }
    workspace.send(&call);
}
