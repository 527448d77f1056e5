//! The options `host`, `hostaddr` and `port` of a connection string. Each is a list, which a later value
//! replaces, as in libpq. `tokio-postgres` would append that, and would not split a list in a URL's query.

use tokio_postgres::{Config, config::Host};

use crate::error::Error;

const DEFAULT_PORT: u16 = 5432;

/// The last value of each option.
#[derive(Default)]
pub(crate) struct HostList {
    hosts: Option<String>,
    addresses: Option<String>,
    ports: Option<String>,
}

impl HostList {
    /// Keeps an option, and returns whether it is one of the three.
    pub fn take(&mut self, name: &str, value: &str) -> bool {
        let option = match name {
            "host" => &mut self.hosts,
            "hostaddr" => &mut self.addresses,
            "port" => &mut self.ports,
            _ => return false,
        };
        *option = Some(value.into());
        true
    }

    /// Adds the lists to a `config` that has none. Where an option was not given, a URL's `authority` counts.
    pub fn add_to(&self, config: &mut Config, authority: &Config) -> Result<(), Error> {
        fn items(list: Option<&str>) -> impl Iterator<Item = &str> {
            list.filter(|it| !it.is_empty()).into_iter().flat_map(|it| it.split(','))
        }
        let invalid = |name| Error::Misconfigured(format!("invalid value for option `{name}`"));
        for host in authority.get_hosts().iter().filter(|_| self.hosts.is_none()) {
            add_host(config, host);
        }
        for port in authority.get_ports().iter().filter(|_| self.ports.is_none()) {
            config.port(*port);
        }
        for host in items(self.hosts.as_deref()) {
            config.host(host);
        }
        for address in items(self.addresses.as_deref()) {
            config.hostaddr(address.parse().map_err(|_| invalid("hostaddr"))?);
        }
        for port in items(self.ports.as_deref()).map(str::trim) {
            let port = if port.is_empty() { Ok(DEFAULT_PORT) } else { port.parse() };
            config.port(port.map_err(|_| invalid("port"))?);
        }
        let (hosts, addresses) = (config.get_hosts().len(), config.get_hostaddrs().len());
        let (count, ports) = (hosts.max(addresses), config.get_ports().len());
        if ![0, count].contains(&hosts.min(addresses)) || ports > 1 && ports != count {
            return Err(Error::Misconfigured(format!(
                "the connection string has {hosts} hosts, {addresses} values of hostaddr and {ports} \
                 ports, which do not match"
            )));
        }
        Ok(())
    }
}

pub(crate) fn add_host(config: &mut Config, host: &Host) {
    match host {
        Host::Tcp(name) => config.host(name),
        Host::Unix(path) => config.host_path(path),
    };
}
