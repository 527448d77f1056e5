//! Connections to a database, over TLS unless the server is local or `sslmode` is `disable`.

use std::{fmt, future::poll_fn, net::IpAddr, path::Path, time::Duration};

use tokio::{task::AbortHandle, time::timeout};
use tokio_postgres::{
    AsyncMessage, Client, Config,
    config::{Host, SslMode, TargetSessionAttrs},
};

use crate::{connection_string, error::Error, host_list::add_host, tls::Tls};

/// The default limit on reaching one host, after which the next host is tried.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
/// The limit on a whole attempt to connect, which also covers a server that accepts and then hangs.
const LOGIN_TIMEOUT: Duration = Duration::from_secs(30);
/// The default of that limit for each of several hosts.
const LISTED_LOGIN_TIMEOUT: Duration = Duration::from_secs(5);

/// The address and credentials of a database. It displays without the password.
#[derive(Clone)]
pub struct Database {
    config: Config,
    tls: Tls,
    /// The limit on a whole attempt to connect to one host.
    login_timeout: Duration,
}

impl Database {
    /// Parses a connection string in either of libpq's forms. Of several hosts, a connection uses
    /// the first that accepts writes. The password may also come from `PGPASSWORD`.
    pub fn new(url: &str) -> Result<Self, Error> {
        let (mut config, tls) = connection_string::parse(url.trim())?;
        if config.get_hosts().iter().any(|it| matches!(it, Host::Tcp(name) if name.contains('@'))) {
            // Such a host begins with the end of a password, so the message must not show it.
            return Err(Error::Misconfigured("write an @ in a password as %40".into()));
        }
        // With `prefer`, anybody on the path could turn TLS off, and then act as this login.
        if config.get_ssl_mode() == SslMode::Prefer && !is_local(&config) {
            config.ssl_mode(SslMode::Require);
        }
        config.target_session_attrs(TargetSessionAttrs::ReadWrite);
        let login_timeout = match config.get_hosts().len().max(config.get_hostaddrs().len()) {
            ..=1 => LOGIN_TIMEOUT,
            _ => config.get_connect_timeout().copied().unwrap_or(LISTED_LOGIN_TIMEOUT),
        };
        if config.get_connect_timeout().is_none() {
            config.connect_timeout(CONNECT_TIMEOUT);
        }
        if config.get_tcp_user_timeout().is_none() {
            config.tcp_user_timeout(connection_string::SILENCE_TIMEOUT);
        }
        if config.get_application_name().is_none() {
            config.application_name("tidewater");
        }
        if let (None, Ok(password)) = (config.get_password(), std::env::var("PGPASSWORD")) {
            config.password(password);
        }
        let tls =
            if config.get_ssl_mode() == SslMode::Disable { Tls::unused() } else { Tls::new(tls)? };
        Ok(Self { config, tls, login_timeout })
    }

    /// Requires TLS, and trusts only the certificate authorities in a PEM file.
    pub fn with_ca_file(mut self, file: &Path) -> Result<Self, Error> {
        self.tls.trust(file)?;
        self.config.ssl_mode(SslMode::Require);
        Ok(self)
    }

    /// Returns the database at each of its hosts, in the order of the connection string.
    pub(crate) fn hosts(&self) -> Vec<Self> {
        let all = &self.config;
        let count = all.get_hosts().len().max(all.get_hostaddrs().len());
        if count <= 1 {
            return vec![self.clone()];
        }
        // A `Config` cannot lose a host, so each is built from the other settings.
        let mut shared = Config::new();
        shared.ssl_mode(all.get_ssl_mode()).ssl_negotiation(all.get_ssl_negotiation());
        shared.channel_binding(all.get_channel_binding());
        shared.target_session_attrs(all.get_target_session_attrs());
        shared.keepalives(all.get_keepalives()).keepalives_idle(all.get_keepalives_idle());
        all.get_user().map(|it| shared.user(it));
        all.get_password().map(|it| shared.password(it));
        all.get_dbname().map(|it| shared.dbname(it));
        all.get_options().map(|it| shared.options(it));
        all.get_application_name().map(|it| shared.application_name(it));
        all.get_connect_timeout().map(|it| shared.connect_timeout(*it));
        all.get_tcp_user_timeout().map(|it| shared.tcp_user_timeout(*it));
        all.get_keepalives_interval().map(|it| shared.keepalives_interval(it));
        all.get_keepalives_retries().map(|it| shared.keepalives_retries(it));
        let at_host = |index: usize| {
            let mut config = shared.clone();
            all.get_hosts().get(index).inspect(|host| add_host(&mut config, host));
            all.get_hostaddrs().get(index).map(|it| config.hostaddr(*it));
            all.get_ports().get(index).or(all.get_ports().first()).map(|it| config.port(*it));
            Self { config, tls: self.tls.clone(), login_timeout: self.login_timeout }
        };
        (0..count).map(at_host).collect()
    }

    /// The first host, its port and the database, as in `db2:5432/bank`.
    pub(crate) fn name(&self) -> String {
        let config = &self.config;
        let host = match (config.get_hosts().first(), config.get_hostaddrs().first()) {
            (Some(Host::Tcp(name)), _) => name.clone(),
            (Some(Host::Unix(path)), _) => path.display().to_string(),
            (None, address) => address.map(IpAddr::to_string).unwrap_or_default(),
        };
        let port = config.get_ports().first().unwrap_or(&5432);
        format!("{host}:{port}/{}", config.get_dbname().or(config.get_user()).unwrap_or_default())
    }

    /// The statements with which a server gives up on a silent client as soon as that gives up on the server.
    /// Otherwise a partition leaves its session, with its locks and its place, for over two hours.
    pub(crate) fn keepalive_settings(&self) -> String {
        let config = &self.config;
        if !config.get_keepalives() {
            return String::new();
        }
        format!(
            "set tcp_keepalives_idle = {}; set tcp_keepalives_interval = {};
             set tcp_keepalives_count = {}; set tcp_user_timeout = {}",
            config.get_keepalives_idle().as_secs(),
            config.get_keepalives_interval().unwrap_or_default().as_secs(),
            config.get_keepalives_retries().unwrap_or_default(),
            config.get_tcp_user_timeout().map_or(0, |it| it.as_millis().min(i32::MAX as u128)),
        )
    }

    /// Opens a connection, which a background task drives until the client is dropped.
    pub async fn connect(&self) -> Result<Client, Error> {
        Ok(self.connect_abortable().await?.0)
    }

    /// Also returns a handle that closes the connection even while a statement is running.
    pub(crate) async fn connect_abortable(&self) -> Result<(Client, AbortHandle), Error> {
        let mut failures = Vec::new();
        for host in self.hosts() {
            match host.log_in().await {
                Ok(connected) => return Ok(connected),
                Err(error) => failures.push(error),
            }
        }
        Err(Error::of_all_hosts(&failures))
    }

    /// Connects to a database that has one host.
    async fn log_in(&self) -> Result<(Client, AbortHandle), Error> {
        let (client, mut connection) =
            timeout(self.login_timeout, self.config.connect(self.tls.connector()?))
                .await
                .map_err(|_| Error::Unavailable("the server does not answer".into()))
                .and_then(|connected| Ok(connected?))
                .map_err(|error| error.context(format_args!("cannot connect to {self}")))?;
        let task = tokio::spawn(async move {
            while let Some(Ok(message)) = poll_fn(|context| connection.poll_message(context)).await
            {
                // If its wait for a synchronous standby is cancelled, a commit reports success with
                // only this warning. Closing the connection makes the call fail instead.
                if let AsyncMessage::Notice(notice) = message
                    && notice.routine() == Some("SyncRepWaitForLSN")
                {
                    tracing::warn!("a commit may not have reached the standby: {notice}");
                    break;
                }
            }
        });
        Ok((client, task.abort_handle()))
    }
}

/// Whether every host is on this machine.
fn is_local(config: &Config) -> bool {
    let is_local = |host: &Host| match host {
        Host::Tcp(name) => {
            name == "localhost" || name.parse().is_ok_and(|it: IpAddr| it.is_loopback())
        }
        Host::Unix(_) => true,
    };
    match config.get_hostaddrs() {
        [] => config.get_hosts().iter().all(is_local),
        addresses => addresses.iter().all(IpAddr::is_loopback),
    }
}

impl fmt::Display for Database {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (config, ports) = (&self.config, self.config.get_ports());
        write!(f, "the database {} at", config.get_dbname().or(config.get_user()).unwrap_or("?"))?;
        for (index, host) in config.get_hosts().iter().enumerate() {
            let separator = if index == 0 { " " } else { " or " };
            let port = ports.get(index).or(ports.first()).unwrap_or(&5432);
            match host {
                Host::Tcp(name) => write!(f, "{separator}{name}:{port}")?,
                Host::Unix(path) => write!(f, "{separator}{}:{port}", path.display())?,
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_connection_to_another_machine_never_falls_back_to_plain_text() {
        for (rest, mode) in [
            ("db.example.com/bank", SslMode::Require),
            ("10.0.0.1/bank?sslmode=prefer", SslMode::Require),
            ("localhost,db2/bank", SslMode::Require),
            ("localhost/bank?hostaddr=10.0.0.1", SslMode::Require),
            ("db.example.com/bank?sslmode=disable", SslMode::Disable),
            ("localhost,127.0.0.2,[::1]/bank", SslMode::Prefer),
        ] {
            for host in Database::new(&format!("postgresql://relay@{rest}")).unwrap().hosts() {
                assert_eq!(host.config.get_ssl_mode(), mode, "{rest}");
            }
        }
    }

    #[test]
    fn no_part_of_a_password_is_taken_for_a_host() {
        let result = Database::new("postgresql://relay:Xy@9zSecret@127.0.0.1:1/bank");
        assert!(result.is_err_and(|it| !it.to_string().contains("Secret")));
    }
}
