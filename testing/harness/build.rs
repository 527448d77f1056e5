//! Compiles the library that slows a process's syncs, for the scenario fault `throttle`.

use std::{env, path::Path};

const SOURCE: &str = "src/faults/slow_sync.c";

fn main() {
    println!("cargo::rerun-if-changed={SOURCE}");
    let library = Path::new(&env::var_os("OUT_DIR").expect("cargo sets it")).join("slow_sync.so");
    let mut compiler = cc::Build::new().get_compiler().to_command();
    let status = compiler.args(["-shared", "-fPIC", SOURCE, "-o"]).arg(library).status();
    assert!(status.is_ok_and(|it| it.success()), "cannot compile {SOURCE}");
}
