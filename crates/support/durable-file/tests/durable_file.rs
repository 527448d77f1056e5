//! What can be seen without a power cut. `testing/regressions/power` checks the syncs.
#![allow(clippy::unwrap_used)]

use std::os::unix::fs::{PermissionsExt, symlink};
use std::{fs, io::ErrorKind, thread};

use tidewater_durable_file::{create, create_new_private};

#[test]
fn concurrent_writers_never_mix_their_contents_or_fail() {
    let folder = tempfile::tempdir().unwrap();
    let path = &folder.path().join("file");
    thread::scope(|scope| {
        for byte in 1..=4 {
            scope.spawn(move || {
                for _ in 0..10 {
                    create(path, &vec![byte; 20_000 * usize::from(byte)]).unwrap();
                    let found = fs::read(path).unwrap();
                    assert_eq!(found, vec![found[0]; 20_000 * usize::from(found[0])]);
                }
            });
        }
    });
    assert_eq!(fs::read_dir(folder.path()).unwrap().count(), 1);
}

#[test]
fn a_new_file_is_private_despite_an_abandoned_draft_and_is_never_replaced() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("key");
    fs::write(folder.path().join("key.tidewater-draft"), "left by a crash").unwrap();
    create_new_private(&path, b"one").unwrap();
    assert_eq!(create_new_private(&path, b"two").unwrap_err().kind(), ErrorKind::AlreadyExists);
    assert_eq!(fs::read(&path).unwrap(), b"one");
    assert_eq!(fs::metadata(&path).unwrap().permissions().mode() & 0o777, 0o600);
    assert_eq!(fs::read_dir(folder.path()).unwrap().count(), 1);
}

#[test]
fn a_persons_own_draft_is_left_alone() {
    let folder = tempfile::tempdir().unwrap();
    fs::write(folder.path().join("order.draft"), "signed").unwrap();
    create(&folder.path().join("order"), b"another").unwrap();
    assert_eq!(fs::read(folder.path().join("order.draft")).unwrap(), b"signed");
}

#[test]
fn a_link_is_followed_and_permissions_are_kept() {
    let folder = tempfile::tempdir().unwrap();
    let [file, link] = ["file", "link"].map(|name| folder.path().join(name));
    fs::write(&file, "old").unwrap();
    fs::set_permissions(&file, fs::Permissions::from_mode(0o660)).unwrap();
    symlink(&file, &link).unwrap();
    create(&link, b"new").unwrap();
    assert!(link.is_symlink());
    assert_eq!(fs::read(&file).unwrap(), b"new");
    assert_eq!(fs::metadata(&file).unwrap().permissions().mode() & 0o777, 0o660);
}

#[cfg(target_os = "linux")]
#[test]
fn a_pipe_is_written_to() {
    let (reader, writer) = std::io::pipe().unwrap();
    let path = format!("/proc/self/fd/{}", std::os::fd::AsRawFd::as_raw_fd(&writer));
    create(path.as_ref(), b"proof").unwrap();
    drop(writer);
    assert_eq!(std::io::read_to_string(reader).unwrap(), "proof");
}
