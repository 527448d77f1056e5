//! The archive's process: it follows its ledger, reads the outcomes of that ledger's messages, and serves both.

use std::convert::Infallible;
use std::io;

use futures::future::{OptionFuture, try_join, try_join_all};
use futures::stream::{FuturesUnordered, StreamExt};
use tidewater_aggregator::{follow_register, keep_changes_in, rediscover};
use tidewater_connector::AddressBook;
use tidewater_ledger_client::Client;
use tidewater_net::durable_file::{create_private_folder, make_private};
use tidewater_net::{Access, Dialer, Metrics, Network, Runtimes, keyfile, listen, serve_on};
use tidewater_protocol::{Height, LedgerId, MAX_LEDGERS, VerifyingKey};
use tokio::sync::watch;
use tonic::service::Routes;

use crate::committees::Committees;
use crate::condition::Monitor;
use crate::context::Archive;
use crate::pb::payments_server::PaymentsServer;
use crate::service::Service;
use crate::store::Store;
use crate::webhook::Sender;
use crate::{Archives, Config, Error, JsonForms, backfill, blocks, outcomes};

/// Runs an archive until it fails.
pub async fn run(config: Config, forms: JsonForms) -> Result<Infallible, Error> {
    let (network, key) = (Network::load(&config.network)?, keyfile::read_signing_key(&config.key)?);
    let Config { ledger, data, .. } = &config;
    let created = create_private_folder(data).and_then(|()| make_private(data));
    created.map_err(|error| Error::File(data.clone(), error))?;
    let store = Store::open(data, network.id(), *ledger, config.min_free_bytes)?;

    let dialer = Dialer::new(&key).through(config.proxy.clone()).with_addresses_of(&network);
    let dialer = AddressBook::of_client(&network, dialer, data.join("addresses")).dialer();
    let (client, metrics) = (Client::new(&network, &dialer), Metrics::new());
    let monitor = Monitor::new(&metrics);
    monitor.gaps.set(store.reader().gaps().count() as i64);
    let archive = Archive {
        config: config.clone(),
        committees: Committees::new(&network, &client, &store),
        cursor: watch::Sender::new(store.reader().cursor()?),
        network: network.clone(),
        archives: Archives::new(&network, &dialer, &client),
        client,
        store: store.clone(),
        freshness: Default::default(),
        metrics,
        monitor: monitor.into(),
        new_gap: Default::default(),
        changing: Default::default(),
    };
    let webhooks = Sender::all(&archive, forms)?;

    let monitor = config.metrics.map(listen).transpose().map_err(Error::Serve)?;
    let monitor = OptionFuture::from(monitor.map(|it| archive.metrics.clone().serve(it)));
    let routes = Routes::new(PaymentsServer::new(Service::new(&archive)));
    let (listed, (public, limits)) = (network.clone(), Default::default());
    let access = Access { listing: move |it: &VerifyingKey| listed.listing(it), public, limits };
    let listener = listen(config.listen).map_err(Error::Serve)?;
    let serve = async {
        // That attempt stops an archive whose ledger has abandoned its branch.
        archive.freshness.first_attempt.notified().await;
        serve_on(listener, &key, routes, access, Runtimes::current()).await
    };
    let work = async {
        let changes = data.join("changes");
        rediscover(&network, &dialer, Some(&changes)).await;
        let webhooks = try_join_all(webhooks.into_iter().map(Sender::run));
        tokio::select! {
            never = follow_register(&network, &dialer) => Ok(never),
            Err(error) = keep_changes_in(&network, &dialer, &changes) => Err(Error::File(changes.clone(), error)),
            ended = try_join(archive.follow_and(serve), webhooks) => Err(Error::Diverged(ended?.0)),
        }
    };
    tokio::select! {
        Some(Err(error)) = monitor => Err(Error::Serve(error)),
        failure = store.failure() => Err(failure),
        ended = work => ended,
    }
}

impl Archive {
    /// Reads the ledgers and runs `serve`, until its own ledger abandons a block, whose height it returns.
    async fn follow_and(
        &self,
        serve: impl Future<Output = io::Result<Infallible>>,
    ) -> Result<Height, Error> {
        let abandoned = self.cursor.borrow().abandoned;
        // A reader waits until its lane has a message, so those of ledgers that may join cost nothing.
        let peers = (0..MAX_LEDGERS as u16).map(LedgerId).filter(|it| *it != self.store.ledger());
        let mut outcomes = FuturesUnordered::from_iter(peers.map(|it| outcomes::follow(self, it)));
        let Err(ended) = match abandoned {
            Some(it) => Err(Error::Diverged(it.height)),
            None => tokio::select! {
                ended = serve => ended.map_err(Error::Serve),
                ended = blocks::follow(self) => ended,
                ended = backfill::follow(self) => ended,
                Some(ended) = outcomes.next() => ended,
            },
        };
        let Error::Diverged(height) = ended else { return Err(ended) };
        let why = "its ledger has forked, so it stops once its webhooks have withdrawn the other branch's credits";
        tracing::warn!(why, "cannot follow the ledger");
        self.metrics.set_ready(false);
        self.metrics.set_problem(Some(why.into()));
        Ok(height)
    }
}
