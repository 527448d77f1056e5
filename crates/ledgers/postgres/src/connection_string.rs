//! Parses libpq's connection strings. `tokio-postgres` does that, but refuses many of libpq's options,
//! so this module first takes those out or translates them.

use std::path::PathBuf;
use std::time::Duration;

use percent_encoding::percent_decode_str;
use tokio_postgres::Config;

use crate::{error::Error, host_list::HostList};

/// The default time after which a host that acknowledges no packet counts as lost.
pub(crate) const SILENCE_TIMEOUT: Duration = Duration::from_secs(4);

/// The TLS options that a [`Config`] cannot hold.
#[derive(Debug, Default, PartialEq)]
pub(crate) struct TlsOptions {
    pub root_certificates: Option<PathBuf>,
    pub certificate: Option<PathBuf>,
    pub key: Option<PathBuf>,
    /// Whether `sslmode` is `verify-ca`.
    pub accepts_any_name: bool,
}

/// Parses a URL, or a list of `name=value`.
pub(crate) fn parse(text: &str) -> Result<(Config, TlsOptions), Error> {
    // Some editors begin a file with a byte order mark.
    let text = text.trim_start_matches('\u{feff}').trim_start();
    let is_url = text.starts_with("postgresql://") || text.starts_with("postgres://");
    // These defaults come first, so that the string's own options replace them.
    let mut kept = vec![
        format!("keepalives_idle={}", SILENCE_TIMEOUT.as_secs() / 2),
        format!("keepalives_interval={}", SILENCE_TIMEOUT.as_secs() / 4),
    ];
    let (mut tls, mut hosts) = (TlsOptions::default(), HostList::default());
    let mut add = |written: &str, name: &str, value: &str| match hosts.take(name, value) {
        true => Ok(()),
        false => translate(written, name, value, &mut tls).map(|option| kept.extend(option)),
    };
    let (translated, authority) = if is_url {
        // A password may have a `?`, and a value in the query an `@`.
        let authority = text.split_inclusive('/').take(3).collect::<String>();
        let scheme = text.find('/').unwrap_or(0) + "//".len();
        let host = authority.find('@').map_or(scheme, |it| it + 1);
        let end = text[host..].find('?').map_or(text.len(), |it| host + it);
        for option in text.get(end + 1..).unwrap_or("").split_terminator('&') {
            let (name, value) = option.split_once('=').unwrap_or((option, ""));
            add(option, name, &percent_decode_str(value).decode_utf8_lossy())?;
        }
        let path = text[host..end].find('/').map_or(end, |it| host + it);
        // Without the empty login, an `@` among the hosts would end one.
        let authority = format!("postgresql://@{}", &text[host..path]);
        // The library would take an `@` anywhere for the end of a login.
        let rest = format!("{}?{}", &text[path..end], kept.join("&")).replace('@', "%40");
        (format!("{}{rest}", &text[..host]), authority)
    } else {
        let mut rest = text;
        while let Some((name, value, after)) = next_option(rest) {
            add(&rest[..rest.len() - after.len()], name, &value)?;
            rest = after;
        }
        // The library reports whatever is malformed.
        (format!("{} {rest}", kept.join(" ")), String::new())
    };
    let build = || {
        let mut config = translated.parse::<Config>()?;
        hosts.add_to(&mut config, &authority.parse()?)?;
        Ok(config)
    };
    let config = build().map_err(|error: Error| {
        let remedy = "correct or remove it (docs/building/postgres.md lists the options)";
        Error::Misconfigured(format!("{}: {remedy}", redact(&error.to_string())))
    })?;
    Ok((config, tls))
}

/// The options of libpq that may reach `tokio-postgres`, which does not know them.
const UNSUPPORTED: &str = "keepalives_count max_protocol_version min_protocol_version \
    oauth_client_id oauth_client_secret oauth_issuer oauth_scope replication require_auth \
    requirepeer requiressl scram_client_key scram_server_key ssl ssl_max_protocol_version \
    ssl_min_protocol_version sslcertmode sslcrl sslcrldir sslkeylogfile sslsni";

/// Takes out of the library's complaint whatever it quotes from the string, unless that is the name of
/// an option of libpq. In a string that was misread, any other word may be part of the password.
fn redact(complaint: &str) -> &str {
    let is_known = |name| UNSUPPORTED.split(' ').any(|it| it == name);
    match Vec::from_iter(complaint.split('`'))[..] {
        [_] => complaint,
        [start, name, ""] if start.ends_with("invalid value for option ") || is_known(name) => {
            complaint
        }
        _ => {
            "the connection string has an unknown option, or is neither a postgresql:// URL nor a list of name=value"
        }
    }
}

/// Reads `name = value` or `name = 'value'`, with backslash escapes, and also returns what follows.
fn next_option(text: &str) -> Option<(&str, String, &str)> {
    let (name, rest) = text.split_once('=')?;
    let quoted = rest.trim_start().strip_prefix('\'');
    let (mut characters, mut value) = (quoted.unwrap_or(rest.trim_start()).chars(), String::new());
    loop {
        match (characters.next(), quoted) {
            (Some('\\'), _) => value.extend(characters.next()),
            (Some('\''), Some(_)) | (None, None) => break,
            (Some(it), None) if it.is_whitespace() => break,
            (it, _) => value.push(it?),
        }
    }
    Some((name.trim(), value, characters.as_str()))
}

/// Returns an option as `tokio-postgres` takes it, or `None` if that needs none.
fn translate(
    written: &str,
    name: &str,
    value: &str,
    tls: &mut TlsOptions,
) -> Result<Option<String>, Error> {
    let unsupported = |remedy: &str| {
        Err(Error::Misconfigured(format!(
            "the connection option {name} is not supported: {remedy}"
        )))
    };
    let path = (!value.is_empty()).then(|| value.into());
    match (name, value) {
        ("sslmode", _) => {
            tls.accepts_any_name = value == "verify-ca";
            return Ok(Some(match value {
                "verify-ca" | "verify-full" => "sslmode=require".into(),
                "allow" => "sslmode=prefer".into(),
                _ => written.into(),
            }));
        }
        ("sslrootcert", "system") => return Ok(Some("sslmode=require".into())),
        ("sslrootcert", _) => tls.root_certificates = path,
        ("sslcert", _) => tls.certificate = path,
        ("sslkey", _) => tls.key = path,
        ("keepalives_count", _) if let Ok(count) = value.parse::<u32>() => {
            return Ok((count > 0).then(|| format!("keepalives_retries={count}")));
        }
        // Every connection is to a primary, in UTF-8, and any TLS is 1.2 or later.
        ("target_session_attrs", "primary")
        | ("client_encoding" | "fallback_application_name" | "sslcompression", _)
        | ("gssencmode", "disable" | "prefer")
        | ("sslsni", "1")
        | ("sslcertmode", "allow")
        | ("ssl_min_protocol_version", "TLSv1" | "TLSv1.1" | "TLSv1.2")
        | ("ssl_max_protocol_version", "TLSv1.3") => {}
        ("target_session_attrs", "standby" | "prefer-standby") => {
            return unsupported("Tidewater writes, so give the value read-write");
        }
        ("passfile", _) => return unsupported("put the password in the string, or in PGPASSWORD"),
        ("service", _) => return unsupported("write that service's options in the string"),
        ("sslpassword", _) => return unsupported("decrypt the key with `openssl pkey`"),
        ("gssencmode" | "gsslib" | "gssdelegation" | "krbsrvname", _) => {
            return unsupported("use TLS, with a password or a client certificate");
        }
        _ => return Ok(Some(written.into())),
    }
    Ok(None)
}

#[cfg(test)]
mod tests {
    use tokio_postgres::config::{Host, SslMode};

    use super::*;

    #[test]
    fn both_forms_take_libpqs_options() {
        for text in [
            "postgres://relay:a?%20sslmode=verify-full'@db/bank?sslmode=verify-ca\
             &sslrootcert=my%20ca.pem&sslcert=c&sslkey=k&target_session_attrs=primary\
             &gssencmode=disable&keepalives_count=3&client_encoding=UTF8&tcp_user_timeout=5000",
            r"host=db password = 'a? sslmode=verify-full\'' sslmode='verify-ca'
              sslrootcert=my\ ca.pem sslcert='c'sslkey= k target_session_attrs=primary
              keepalives_count=3 tcp_user_timeout=5000 dbname=bank",
        ] {
            let (config, tls) = parse(text).unwrap();
            assert_eq!(config.get_password(), Some(&b"a? sslmode=verify-full'"[..]));
            assert_eq!(config.get_dbname(), Some("bank"));
            assert_eq!(config.get_ssl_mode(), SslMode::Require);
            assert_eq!(config.get_keepalives_retries(), Some(3));
            assert_eq!(config.get_tcp_user_timeout().map(|it| it.as_secs()), Some(5));
            let [root_certificates, certificate, key] =
                ["my ca.pem", "c", "k"].map(|it| Some(it.into()));
            assert_eq!(
                tls,
                TlsOptions { root_certificates, certificate, key, accepts_any_name: true }
            );
        }
    }

    #[test]
    fn a_later_list_of_hosts_or_ports_replaces_an_earlier_one() {
        for (text, hosts, ports) in [
            ("host=a port=1 dbname=bank host=b port=2", "b", &[2][..]),
            ("host=a,b port=1,2 dbname=bank port=3", "a,b", &[3]),
            ("postgresql://relay@a:1/bank?host=b&port=2", "b", &[2]),
            ("postgresql://a/bank?port=2", "a", &[2]),
            ("postgresql://a:1/bank?user=relay&password=x@b", "a", &[1]),
            ("postgresql://a:1?host=b&dbname=bank", "b", &[1]),
            ("postgresql:///bank?host=a,b&port=1,", "a,b", &[1, 5432]),
            ("postgresql://relay:x@a:1,[::1]/bank", "a,::1", &[1, 5432]),
        ] {
            let config = parse(text).unwrap().0;
            let hosts = Vec::from_iter(hosts.split(',').map(|it| Host::Tcp(it.into())));
            assert_eq!((config.get_hosts(), config.get_ports()), (&hosts[..], ports), "{text}");
            assert_eq!(config.get_dbname(), Some("bank"));
        }
        for text in ["host=a,b,c port=1,2", "host=a,b hostaddr=127.0.0.1", "host=a port=x"] {
            assert!(parse(text).is_err(), "{text}");
        }
    }

    #[test]
    fn a_misread_string_is_not_quoted() {
        let url = "postgres://relay:Secret@db/bank?sslmode=disable";
        assert!(parse(&format!("\u{feff}{url}")).is_ok());
        for text in [
            &format!("\"{url}\""),
            &format!("jdbc:{url}"),
            "password=my Secret host=db",
            "postgres://relay:a/b?Secret=c@db/bank",
        ] {
            let error = parse(text).err().map(|it| it.to_string()).unwrap_or_default();
            assert!(!error.contains("Secret"), "{error}");
        }
    }

    #[test]
    fn an_error_names_the_option_and_a_remedy_but_no_password() {
        for (option, words) in [
            ("passfile=f", "passfile is not supported: put the password"),
            ("gssencmode=require", "gssencmode is not supported: use TLS"),
            ("sslcrl=f", "`sslcrl`: correct or remove it"),
            ("sslmode=always", "`sslmode`: correct or remove it"),
            ("sslkey='open", "unterminated"),
        ] {
            let error = parse(&format!("password=Secret {option}")).unwrap_err().to_string();
            assert!(error.contains(words) && !error.contains("Secret"), "{error}");
        }
    }
}
