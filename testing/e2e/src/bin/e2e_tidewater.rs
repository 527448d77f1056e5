//! A copy of `tidewater`. Cargo builds only a package's own binaries for its tests, so this one is never stale.

use std::time::Duration;
use std::{env, fs, thread};

fn main() -> std::process::ExitCode {
    // For the test of `testing/no-panics`: a thread of one replica panics when this file appears.
    if let Some(trigger) = env::var_os("TIDEWATER_PLANTED_PANIC")
        && env::args_os().nth(1).is_some_and(|it| it == "replica")
    {
        thread::spawn(move || {
            while fs::remove_file(&trigger).is_err() {
                thread::sleep(Duration::from_millis(50));
            }
            panic!("this panic was planted");
        });
    }
    tidewater::main()
}
