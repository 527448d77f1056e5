//! Appends each panic to the file that `TIDEWATER_PANICS` names, for `testing/no-panics`.
//!
//! Only debug builds have this. A release aborts on a panic, but a debug build may lose only one
//! task, and `up` restarts a node that exits. So a test would not notice by itself.

use std::fs::OpenOptions;
use std::io::Write;
use std::{env, panic};

pub(crate) fn install() {
    let Some(path) = env::var_os("TIDEWATER_PANICS") else { return };
    let print = panic::take_hook();
    panic::set_hook(Box::new(move |panic| {
        let command = Vec::from_iter(env::args_os()).join(" ".as_ref());
        let entry = format!("`{}` {panic}\n", command.display());
        let file = OpenOptions::new().append(true).open(&path);
        let _ = file.and_then(|mut it| it.write_all(entry.as_bytes()));
        print(panic);
    }));
}
