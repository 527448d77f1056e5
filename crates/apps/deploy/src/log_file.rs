//! The log files of supervised processes. They share a disk with the nodes' data, so their size is
//! bounded, and no failure of theirs keeps a node from running.

use std::fs::{self, File};
use std::io;
use std::path::Path;

/// The size at which a log is rotated.
const FULL_BYTES: u64 = 32 << 20;

/// Opens a log for appending, or `/dev/null` if that fails.
pub fn open(path: &Path) -> io::Result<File> {
    let folder = path.parent().map_or(Ok(()), fs::create_dir_all);
    folder.and_then(|()| File::options().create(true).append(true).open(path)).or_else(|error| {
        tracing::warn!(%error, log = %path.display(), "this node will run without its log");
        File::options().write(true).open("/dev/null")
    })
}

/// Copies a full log to `NAME.1`, and empties it in place, because its process keeps it open. Lines
/// that are written meanwhile are lost. It is emptied even if there is no room for the copy.
pub fn rotate_if_full(path: &Path) {
    if fs::metadata(path).is_ok_and(|log| log.len() >= FULL_BYTES) {
        let copied = fs::copy(path, path.with_added_extension("1"));
        if let Err(error) = File::create(path).and(copied) {
            tracing::warn!(%error, log = %path.display(), "cannot rotate this log");
        }
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use super::*;

    #[test]
    fn a_full_log_begins_again_under_its_writer() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("node.log");
        let mut log = open(&path).unwrap();
        log.set_len(FULL_BYTES).unwrap();
        for line in ["one\n", "two\n"] {
            rotate_if_full(&path);
            log.write_all(line.as_bytes()).unwrap();
        }
        assert_eq!(fs::read_to_string(&path).unwrap(), "one\ntwo\n");
        assert_eq!(fs::metadata(folder.path().join("node.log.1")).unwrap().len(), FULL_BYTES);
    }

    #[test]
    fn a_log_that_cannot_be_opened_keeps_no_node_from_starting() {
        open("/dev/null/node.log".as_ref()).unwrap().write_all(b"a line\n").unwrap();
    }
}
