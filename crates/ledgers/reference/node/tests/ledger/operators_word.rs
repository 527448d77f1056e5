//! The operator's word, which root may give in a folder that belongs to the replica's user.

use std::fs;
use std::os::unix::fs::{PermissionsExt, symlink};

use tidewater_ledger_node::Config;

#[test]
fn the_word_follows_no_link_in_the_data_folder() {
    let folder = tempfile::tempdir().unwrap();
    let (data, secret) = (folder.path().join("data"), folder.path().join("secret"));
    fs::create_dir(&data).unwrap();
    fs::write(&secret, "secret").unwrap();
    fs::set_permissions(&secret, fs::Permissions::from_mode(0o600)).unwrap();
    for extension in ["", ".lock", ".accepted"] {
        symlink(&secret, data.join(format!("vote-without-log{extension}"))).unwrap();
    }
    let fields = "network = 'n'\nledger = 0\nkey = 'k'\nlisten = '127.0.0.1:1'";
    let config: Config = toml::from_str(&format!("{fields}\ndata = {data:?}")).unwrap();

    std::thread::scope(|scope| {
        let command = scope.spawn(|| config.tell_to_vote_without_log(&[]).unwrap());
        let word = data.join("vote-without-log");
        while !word.symlink_metadata().is_ok_and(|it| it.is_file()) && !command.is_finished() {
            std::thread::yield_now();
        }
        fs::rename(&word, word.with_extension("accepted")).unwrap();
        assert!(command.join().unwrap());
    });
    assert_eq!(fs::read(&secret).unwrap(), b"secret");
    assert_eq!(fs::metadata(&secret).unwrap().permissions().mode() & 0o777, 0o600);
}
