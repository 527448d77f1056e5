//! The certificates that PostgreSQL's manual has an operator make with `openssl`.

use std::process::Command;

use tidewater_postgres::{Database, Login, ServerPrograms};

use crate::fixture::{Ledger, run};

const CERTIFICATES: &str = "set -e; umask 077
    openssl req -new -x509 -nodes -keyout server.key -out own.crt -subj /CN=db -addext subjectAltName=DNS:db
    openssl req -new -x509 -nodes -keyout root.key -out root.crt -subj /CN=root
    openssl x509 -in own.crt -signkey server.key -days -1 -out expired.crt
    openssl req -new -nodes -keyout client.key -subj /CN=ledger_agent |
        openssl x509 -req -CA root.crt -CAkey root.key -CAcreateserial -out client.crt
    echo subjectAltName=DNS:db >names
    openssl req -new -key server.key -subj /CN=db |
        openssl x509 -req -CA root.crt -CAkey root.key -extfile names -out signed.crt
    printf 'hostssl all all all cert\nhost all all all scram-sha-256\n' >pg_hba.conf";

#[tokio::test]
async fn libpqs_tls_options_accept_the_right_certificates_and_no_others() {
    let mut ledger = Ledger::start().await;
    let data = ledger.server.data_directory();
    let made = Command::new("sh").args(["-c", CERTIFICATES]).current_dir(&data).output().unwrap();
    assert!(made.status.success(), "{made:?}");
    for file in ["server.key", "own.crt", "expired.crt", "signed.crt", "root.crt"] {
        ServerPrograms::find().unwrap().give(&data.join(file)).unwrap();
    }
    let url = ledger.server.url(Login::Agent);
    let address = url.split(['@', '/']).nth(3).unwrap().replace(':', " port=");
    let data = data.display();
    for (served, attempts) in [
        (
            "own",
            &[
                ("db", "verify-full", "own", "/CN=ledger_agent"),
                ("other", "verify-ca", "own", "/CN=ledger_agent"),
                ("other", "verify-full", "own", "with other in its subjectAltName"),
                ("db", "verify-ca", "root", "invalid peer certificate"),
            ][..],
        ),
        (
            "signed",
            &[
                ("db", "verify-full", "root", "/CN=ledger_agent"),
                ("other", "verify-ca", "root", "/CN=ledger_agent"),
                ("other", "require", "root", "invalid peer certificate"),
                ("db", "verify-ca", "own", "invalid peer certificate"),
            ],
        ),
        ("expired", &[("db", "verify-ca", "expired", "Expired")]),
    ] {
        let superuser = ledger.connect(Login::Superuser).await;
        let certificate = format!("ssl_cert_file = '{served}.crt'");
        for setting in ["ssl = on", "ssl_ca_file = 'root.crt'", &certificate] {
            run(&superuser, &format!("alter system set {setting}")).await;
        }
        ledger.process.take().unwrap().stop();
        ledger.process = Some(ledger.server.start().unwrap());
        ledger.connect(Login::App).await;
        for (host, mode, trusted, expected) in attempts {
            let text = format!(
                "hostaddr={address} host={host} user=ledger_agent dbname=ledger sslmode='{mode}'
                 sslrootcert='{data}/{trusted}.crt' sslcert='{data}/client.crt' sslkey='{data}/client.key'"
            );
            let name = "select client_dn from pg_stat_ssl where pid = pg_backend_pid()";
            let answer = match Database::new(&text).unwrap().connect().await {
                Ok(client) => run(&client, name).await,
                Err(error) => error.to_string(),
            };
            assert!(answer.contains(expected), "{served}, {text}: {answer}");
        }
    }
}
