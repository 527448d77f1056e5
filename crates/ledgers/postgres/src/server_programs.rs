//! Finds PostgreSQL's server programs, and runs them as a user other than root.

use std::{
    env, fs,
    path::{Path, PathBuf},
    process::Command,
};

use crate::error::Error;

/// Opens the directory `$0` as descriptor 9, and then runs the arguments.
const WITH_DIRECTORY: &str = r#"exec 9<"$0" && cd / && exec "$@""#;

/// An installation of the PostgreSQL server.
#[derive(Clone, Debug)]
pub struct ServerPrograms {
    directory: PathBuf,
    /// The user and group that run the server, if this process is root, which PostgreSQL refuses.
    unprivileged: Option<(u32, u32)>,
}

impl ServerPrograms {
    /// Looks in `TIDEWATER_POSTGRES_BIN` if it is set, and otherwise in `PATH` and then in Debian's
    /// directories, newest version first.
    pub fn find() -> Result<Self, Error> {
        let mut debian = Vec::from_iter(
            fs::read_dir("/usr/lib/postgresql").into_iter().flatten().flatten().map(|it| it.path()),
        );
        debian.sort_by_key(|it| it.file_name()?.to_str()?.parse::<u32>().ok());
        let candidates = match env::var_os("TIDEWATER_POSTGRES_BIN") {
            Some(directory) => vec![directory.into()],
            None => env::split_paths(&env::var_os("PATH").unwrap_or_default())
                .chain(debian.iter().rev().map(|it| it.join("bin")))
                .collect(),
        };
        // `initdb` may be a link, and the other programs are beside its target.
        let installation = |candidate: PathBuf| {
            let directory = candidate.join("initdb").canonicalize().ok()?.parent()?.to_owned();
            directory.join("postgres").is_file().then_some(directory)
        };
        let directory = candidates.into_iter().find_map(installation).ok_or_else(|| {
            let advice = "the PostgreSQL server is not installed: run `apt-get install postgresql`, \
                          or set TIDEWATER_POSTGRES_BIN to the directory that holds `initdb`";
            Error::Misconfigured(advice.into())
        })?;
        let is_root = rustix::process::geteuid().is_root();
        Ok(Self { directory, unprivileged: is_root.then(unprivileged_user) })
    }

    /// Returns the path of a program, such as `psql`.
    pub fn path(&self, program: &str) -> PathBuf {
        self.directory.join(program)
    }

    /// Gives a file or directory to the user that runs the server.
    pub fn give(&self, path: &Path) -> std::io::Result<()> {
        let (user, group) = self.unprivileged.unzip();
        std::os::unix::fs::chown(path, user, group)
    }

    /// Returns a command that runs `program` on the data directory `data`, as the server's user.
    pub fn command(&self, program: &str, data: &Path) -> Command {
        let Some((user, group)) = self.unprivileged else {
            let mut command = Command::new(self.path(program));
            command.arg("-D").arg(data);
            return command;
        };
        // The directory may be under one that only root can enter, so the server gets it as an open
        // descriptor. Both `sh` and `setpriv` replace themselves, so the child is the server itself.
        let mut command = Command::new("sh");
        command.args(["-c", WITH_DIRECTORY]).arg(data);
        command.args(["setpriv", "--clear-groups", "--pdeathsig=keep"]);
        command.args([format!("--reuid={user}"), format!("--regid={group}")]);
        command.arg(self.path(program)).args(["-D", "/proc/self/fd/9/."]);
        command
    }
}

/// Returns the ids of the user `postgres`, or else those of `nobody`.
fn unprivileged_user() -> (u32, u32) {
    let users = fs::read_to_string("/etc/passwd").unwrap_or_default();
    let ids = |line: &str| {
        let mut fields = line.strip_prefix("postgres:")?.split(':').skip(1);
        Some((fields.next()?.parse().ok()?, fields.next()?.parse().ok()?))
    };
    users.lines().find_map(ids).unwrap_or((65534, 65534))
}
