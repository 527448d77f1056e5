//! The ledgers on which the tests run `tidewater connector check`. Each serves its connector when
//! its argument is `serve`, and otherwise acts as the application (docs/building/connectors.md).
#![allow(clippy::unwrap_used)]

mod file_ledger;
mod postgres;

use std::path::PathBuf;
use std::sync::Arc;

use tidewater_connector::api::{Connector, socket};

#[tokio::main(worker_threads = 4)]
async fn main() {
    let args = Vec::from_iter(std::env::args().skip(1));
    let args = Vec::from_iter(args.iter().map(String::as_str));
    let path = |name| PathBuf::from(std::env::var_os(name).unwrap());
    let data = path("TIDEWATER_DATA");
    let connector: Arc<dyn Connector> = match args[..] {
        ["postgres", "serve"] => Arc::new(postgres::start(&data).await),
        ["postgres", ref args @ ..] => return println!("{}", postgres::app(&data, args).await),
        [defect, "serve"] => Arc::new(file_ledger::FileLedger::new(data, defect)),
        [defect, ref args @ ..] => {
            return println!("{}", file_ledger::FileLedger::new(data, defect).app(args));
        }
        [] => panic!("give `postgres`, `correct` or the name of a defect"),
    };
    socket::serve(connector, &path("TIDEWATER_SOCKET")).await.unwrap();
}
